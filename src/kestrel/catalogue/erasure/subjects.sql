-- name: subjects
SELECT d.id, d.scope || ':' || d.name, d.kind, ARRAY[d.owner, coalesce((SELECT account FROM scopes WHERE name = d.scope), d.owner)],
    ARRAY(SELECT dataset FROM contents WHERE file = d.id UNION ALL SELECT parent FROM links WHERE child = d.id) AS parents
FROM names d WHERE d.id = ANY($1::bigint[]);

-- name: parents
-- A dataset that has been erased and is still being emptied keeps nothing.
SELECT d.id, d.scope || ':' || d.name, d.kind, ARRAY(SELECT owners(d.id)), c.monotonic
FROM names d JOIN collections c USING (id) WHERE d.id = ANY($1::bigint[]);

-- name: covers
SELECT up.did, r.id, r.uuid, r.did, d.scope || ':' || d.name, r.account, a.name, r.locked, r.by_upload,
    EXISTS (SELECT FROM drain_moves m WHERE (m.file, m.rule) = (r.did, r.id))
FROM above($1::bigint[]) up JOIN rules r ON r.did = up.ancestor AND NOT r.ended
JOIN accounts a ON a.id = r.account JOIN dids d ON d.id = r.did;
