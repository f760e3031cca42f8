-- The date that a lifetime or a "delete after" named, once its erasure has begun. A clock that was ahead may have begun it
-- early, so its window does not end before that.
ALTER TABLE erasures ADD dated timestamptz;

CREATE OR REPLACE FUNCTION window_end(e erasures, length interval) RETURNS timestamptz LANGUAGE sql STABLE
RETURN greatest(e.due, greatest(e.window_from, window_restart(e.did, e.account)) + length, e.dated - unwatched());

-- Earlier, longer values of `deletion.token_life`, each with when the last DELETE that was signed under it has landed.
CREATE TABLE former_token_lives (life interval NOT NULL, until timestamptz NOT NULL);

-- For the few calls whose answer is small and has no secret: that of the try which took effect.
ALTER TABLE tries ADD answer bytea;

-- All the heirs whose limits have grown by this one.
ALTER TABLE limits ALTER heir TYPE integer[] USING CASE WHEN heir IS NOT NULL THEN ARRAY[heir] END;
ALTER TABLE limits RENAME heir TO heirs;

CREATE INDEX rules_sources ON rules (md5(source_expression), id) WHERE source_expression IS NOT NULL AND NOT ended;

-- A "delete after" from 0.2 counts as older than every right, and so lapses for a suspension that was over before it was
-- said. Where the history reaches back to the rule's making and shows no right given since, it is newer than all.
WITH doubted AS MATERIALIZED (
    SELECT r.id, r.created_at, ARRAY(SELECT name FROM accounts WHERE id IN (r.account, r.order_giver)) AS names
    FROM rules r
    WHERE erases AND NOT ended AND order_serial = 0
        AND EXISTS (SELECT FROM rights_given WHERE account IN (r.account, r.order_giver))
        AND EXISTS (SELECT FROM events_of(r.did) WHERE rule = r.uuid AND kind = 'rule.added')
        AND NOT EXISTS (SELECT FROM rules other WHERE other.did = r.did AND NOT other.ended AND other.gained IS NOT NULL)),
given AS MATERIALIZED (
    SELECT CASE kind WHEN 'account.changed' THEN split_part(detail, ': ', 1) ELSE split_part(detail, ' to ', 2) END AS name,
        -- A retirement goes on after its event.
        max(at + CASE kind WHEN 'account.retired' THEN interval '1 day' ELSE '0' END) AS at
    FROM events
    WHERE EXISTS (TABLE doubted) AND (kind IN ('scope.assigned', 'account.retired')
        OR (kind = 'account.changed' AND detail ~ '(: |, )(status|admin) '))
    GROUP BY 1)
UPDATE rules r SET order_serial = nextval('orders_and_rights') FROM doubted d
WHERE r.id = d.id AND NOT EXISTS (SELECT FROM given WHERE name = ANY(d.names) AND at >= d.created_at);
