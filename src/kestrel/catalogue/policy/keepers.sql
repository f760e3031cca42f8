-- name: take
DELETE FROM keeper_doubts WHERE id = ANY(ARRAY(
    SELECT id FROM keeper_doubts WHERE in_share(ARRAY[file], $2, $3) ORDER BY id LIMIT $1 FOR UPDATE SKIP LOCKED))
RETURNING file;

-- name: homes
-- A dataset that has been erased and is still being emptied keeps nothing.
SELECT d.id, owner, ARRAY(SELECT owners(d.id)) FROM live_dids($1::bigint[]) d;

-- name: names
SELECT id, name FROM accounts WHERE id = ANY($1::int[]);

-- name: claims
SELECT id, ARRAY(SELECT owners(id)), EXISTS (SELECT FROM erasures WHERE did = id AND stage = 'waiting')
FROM unnest($1::bigint[]) id;

-- name: kept_at
-- The stores at which these accounts have held copies, if they keep any file of another's that no rule of theirs covers.
SELECT subject::int, part FROM unnest($1::int[]) account, totals
WHERE kind = 'held' AND subject = account AND bytes > 0 AND EXISTS (
    SELECT FROM kept_dids d WHERE keeper = subject::int
        AND NOT EXISTS (SELECT FROM locks_of(d.id) l WHERE l.account = d.keeper OFFSET 0));

-- name: take_walk
DELETE FROM keeper_walks WHERE id = (SELECT id FROM keeper_walks ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED)
RETURNING scope, after_name, dataset, after_file;

-- name: walk_scope
WITH page AS MATERIALIZED (
    SELECT id, kind, name FROM page_of_names($1, $2, $3)),
files AS (INSERT INTO keeper_doubts (file) SELECT id FROM page WHERE kind = 'file'),
datasets AS (INSERT INTO keeper_walks (dataset) SELECT id FROM page WHERE kind = 'dataset')
INSERT INTO keeper_walks (scope, after_name) SELECT $1, max(name) FROM page HAVING count(*) = $3;

-- name: walk_dataset
WITH page AS MATERIALIZED (SELECT file FROM page_of_members($1, $2::bigint + 1, $3)),
files AS (INSERT INTO keeper_doubts (file) SELECT file FROM page)
INSERT INTO keeper_walks (dataset, after_file) SELECT $1, max(file) FROM page HAVING count(*) = $3;
