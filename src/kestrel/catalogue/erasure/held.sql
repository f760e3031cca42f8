-- name: totals
SELECT a.name, t.part, t.files, t.bytes FROM totals t JOIN accounts a ON a.id = t.subject
WHERE t.kind = 'held' AND t.subject BETWEEN $1 AND $2 AND t.files > 0 ORDER BY t.bytes DESC, a.name, t.part;

-- name: owned
SELECT id FROM dids WHERE (owner, id) > ($1, $2) AND owner <= $1 AND kind = 'file' AND state = 'registered'
ORDER BY owner, id LIMIT $3;

-- name: kept
SELECT id FROM dids WHERE keeper = $1 AND id > $2 ORDER BY keeper, id LIMIT $3;

-- name: held
SELECT f.id, f.scope || ':' || f.name, billed.store, f.bytes, f.created_at,
    ARRAY(SELECT d.scope || ':' || d.name FROM contents c JOIN names d ON d.id = c.dataset WHERE c.file = f.id),
    EXISTS (SELECT FROM erasures WHERE did = f.id AND (stage <> 'scheduled' OR due <= now()))
FROM dids f,
    LATERAL (SELECT store, count(*) OVER () AS copies FROM replicas WHERE file = f.id AND state = 'available'
             ORDER BY keep_until IS NULL, store LIMIT 1) billed
WHERE f.id = ANY($1::bigint[]) AND coalesce(f.keeper, f.owner) = $2
    AND ($3::int IS NULL OR (billed.store = $3 AND billed.copies = 1))
    AND NOT EXISTS (SELECT FROM locks WHERE file = f.id AND store > 0) ORDER BY f.id;

-- name: erase
INSERT INTO erasures AS e (did, held_at, account, giver, person, cause, stage, due)
SELECT did, store, $3, $4, $5, 'held', 'scheduled', now() FROM unnest($1::bigint[], $2::int[]) new (did, store)
ON CONFLICT (did) DO UPDATE SET held_at = excluded.held_at, account = $3, giver = $4, person = $5, cause = 'held', due = now()
WHERE e.stage = 'scheduled' AND e.due > now() RETURNING did;

-- name: undo
DELETE FROM erasures WHERE did = ANY($1::bigint[]) AND cause = 'held' RETURNING did;

-- name: ordered
SELECT e.did, e.cause, f.scope || ':' || f.name, e.held_at, f.bytes, f.created_at,
    ARRAY(SELECT d.scope || ':' || d.name FROM contents c JOIN names d ON d.id = c.dataset WHERE c.file = e.did)
FROM (SELECT * FROM erasures WHERE account = $1 AND did > $2 ORDER BY account, did LIMIT $3) e
LEFT JOIN names f ON f.id = e.did ORDER BY e.did;
