-- name: subjects
-- Each owner comes with the number at which it became one, or 0.
SELECT d.id, d.scope || ':' || d.name, d.kind,
    ARRAY[(d.owner, coalesce((SELECT inherited FROM did(d.id)), 0))] || ARRAY(
        SELECT (s.account, coalesce((SELECT serial FROM rights_given WHERE (account, kind) = (s.account, 'scope ' || s.name)), 0))
        FROM scopes s WHERE s.name = d.scope),
    ARRAY(SELECT dataset FROM datasets_of(d.id) UNION ALL SELECT parent FROM links WHERE child = d.id) AS parents,
    ARRAY(SELECT serial FROM withdrawn_orders WHERE did = d.id),
    (SELECT serial FROM write_offs WHERE file = d.id), (SELECT serial FROM past_write_offs WHERE file = d.id)
FROM live_dids($1::bigint[]) d;

-- name: parents
-- A dataset that has been erased and is still being emptied keeps nothing.
SELECT d.id, d.scope || ':' || d.name, d.kind, ARRAY(SELECT owners(d.id)), c.monotonic
FROM collections c, live_did(c.id) d WHERE c.id = ANY($1::bigint[]);

-- name: covers
SELECT up.did, r.id, r.uuid, r.did, d.scope || ':' || d.name, r.account, a.name, r.locked,
    r.by_upload AND NOT r.awaits_upload,
    EXISTS (SELECT FROM drain_moves m WHERE (m.file, m.rule) = (r.did, r.id)), coalesce(r.gained, 0)
FROM above($1::bigint[]) up JOIN rules r ON r.did = up.ancestor AND NOT r.ended
JOIN accounts a ON a.id = r.account CROSS JOIN did(r.did) d;

-- name: above
SELECT did, ancestor FROM above($1::bigint[]) WHERE EXISTS (SELECT FROM subscriptions);

-- name: awaited
-- The matches that wait for their rules. Only a collection's home has them.
SELECT m.did, d.scope || ':' || d.name, s.account, a.name, s.name
FROM matches m JOIN subscriptions s ON s.id = m.subscription JOIN accounts a ON a.id = s.account CROSS JOIN live_did(m.did) d
WHERE m.did = ANY($1::bigint[]) AND m.due IS NOT NULL;
