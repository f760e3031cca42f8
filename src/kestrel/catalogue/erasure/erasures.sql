-- name: schedule
-- Asking again does not restart a window.
INSERT INTO erasures AS e (did, account, person, cause, stage, due) VALUES ($1, $2, $3, $4, 'scheduled', now() + $5)
ON CONFLICT (did) DO UPDATE SET cause = excluded.cause, person = excluded.person,
    account = CASE WHEN e.ended = '[]' THEN excluded.account ELSE e.account END,
    stage = CASE e.stage WHEN 'window' THEN e.stage ELSE excluded.stage END,
    due = CASE e.stage WHEN 'window' THEN e.due ELSE excluded.due END
WHERE e.stage <> 'final' RETURNING now() + $5;

-- name: rules_to_end
SELECT r.* FROM erasures e JOIN rules r ON (r.did, r.account) = (e.did, e.account) AND NOT r.ended
WHERE e.did = ANY($1::bigint[]) AND r.locked IS NOT TRUE
    AND (e.cause IN ('erase', 'lifetime') OR (e.cause = 'delete after' AND r.by_upload))
ORDER BY r.id FOR NO KEY UPDATE OF r;

-- name: begin
UPDATE erasures e SET ended = e.ended || new.ended::jsonb, asked_at = now()
FROM unnest($1::bigint[], $2::text[]) new (did, ended) WHERE e.did = new.did AND e.did = ANY($1);

-- name: wait
-- The longer it has waited, the less often it is looked at.
UPDATE erasures SET stage = 'waiting', due = now() + least(interval '0.5 s' + (now() - asked_at) / 20, '10 min')
WHERE did = ANY($1::bigint[]);

-- name: open_window
UPDATE erasures SET stage = 'window', due = now() + $2 WHERE did = ANY($1::bigint[]) AND stage <> 'window'
RETURNING did, due;

-- name: covering
SELECT subject, r.uuid, r.did, r.account, r.locked, r.by_upload, a.name AS owner, d.scope || ':' || d.name AS target
FROM unnest($1::bigint[]) subject,
    LATERAL (SELECT DISTINCT ancestor FROM above(subject || ARRAY(SELECT dataset FROM contents WHERE file = subject))) up
JOIN rules r ON r.did = up.ancestor AND NOT r.ended JOIN accounts a ON a.id = r.account JOIN dids d ON d.id = r.did
ORDER BY r.id;

-- name: keepers
-- Nothing leaves a monotonic collection, and a file does not leave another account's dataset.
SELECT e.did, d.scope || ':' || d.name, c.monotonic
FROM erasures e,
    LATERAL (SELECT dataset FROM contents WHERE file = e.did UNION ALL SELECT parent FROM links WHERE child = e.did) p (id)
JOIN names d USING (id) JOIN collections c USING (id)
WHERE e.did = ANY($1::bigint[]) AND (c.monotonic OR (d.kind = 'dataset' AND e.account NOT IN (SELECT owners(d.id))));

-- name: note_request
INSERT INTO erasure_requests VALUES ($1) ON CONFLICT DO NOTHING RETURNING true;

-- name: cancel
DELETE FROM erasures WHERE did = $1 AND stage <> 'final' RETURNING account, ended, now();

-- name: free_rule_ids
-- An ended rule's row lingers until its locks have gone.
WITH forgotten AS (DELETE FROM stated_rules WHERE uuid = ANY($1::uuid[]))
UPDATE rules SET uuid = gen_random_uuid() WHERE uuid = ANY($1::uuid[]) AND ended IS TRUE;

-- name: was_erased
SELECT state = 'erased' FROM dids WHERE (scope, name) = ($1, $2) AND state <> 'abandoned';

-- name: erasing_rule
SELECT uuid FROM rules WHERE did = $1 AND NOT ended AND erases LIMIT 1;

-- name: expiry
SELECT did, CASE stage WHEN 'scheduled' THEN due ELSE asked_at END FROM erasures WHERE did = ANY($1::bigint[]);

-- name: of_account
SELECT did FROM erasures WHERE account = $1 AND did > $2 ORDER BY account, did LIMIT $3;

-- name: of_all
SELECT did FROM erasures WHERE $1::int IS NULL AND did > $2 ORDER BY did LIMIT $3;

-- name: of_dids
SELECT d.id, d.scope || ':' || d.name AS did, d.kind, a.name AS account, e.cause, e.stage, e.ended,
    greatest(e.due, CASE e.stage WHEN 'window' THEN window_restart(e.did) + $2::interval END) AS due
FROM erasures e JOIN dids d ON d.id = e.did JOIN accounts a ON a.id = e.account
WHERE e.did = ANY($1::bigint[]) ORDER BY d.id;
