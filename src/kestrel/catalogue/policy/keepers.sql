-- name: take
DELETE FROM keeper_doubts WHERE id = ANY(ARRAY(SELECT id FROM keeper_doubts ORDER BY id LIMIT $1 FOR UPDATE SKIP LOCKED))
RETURNING file;

-- name: homes
-- A dataset that has been erased and is still being emptied keeps nothing.
SELECT d.id, owner, ARRAY(SELECT owners(d.id)), (SELECT name FROM accounts WHERE id = d.owner)
FROM names d WHERE d.id = ANY($1::bigint[]);

-- name: claims
SELECT id, ARRAY(SELECT owners(id)), EXISTS (SELECT FROM erasures WHERE did = id AND stage = 'waiting')
FROM unnest($1::bigint[]) id;

-- name: kept_at
-- The stores at which these accounts have held copies, if they keep any file of another's.
SELECT subject::int, part FROM unnest($1::int[]) account, totals
WHERE EXISTS (SELECT FROM dids WHERE keeper = account) AND kind = 'held' AND subject = account AND bytes > 0;
