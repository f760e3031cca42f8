-- name: subject
-- An erased name stays taken, and keeps its history.
SELECT id, kind::text FROM dids WHERE scope = $1 AND name = $2 AND state <> 'abandoned';

-- name: names
SELECT id, scope || ':' || name FROM dids WHERE id = ANY($1::bigint[]);

-- name: own
SELECT * FROM events_of($1) WHERE id > $2 ORDER BY id LIMIT $3;

-- name: of_file
-- With what happened to the rules above it, which is why it was copied and deleted.
SELECT * FROM (
    SELECT * FROM events_of($1)
    UNION ALL
    SELECT e.* FROM (SELECT DISTINCT ancestor FROM above(ARRAY(SELECT dataset FROM contents WHERE file = $1))) a,
        events_of(a.ancestor) e
    WHERE kind LIKE 'rule.%' AND kind NOT IN ('rule.ok', 'rule.stuck')) found
WHERE id > $2 ORDER BY id LIMIT $3;

-- name: beneath
SELECT did FROM beneath($1) ORDER BY did <> $1, did;

-- name: files
SELECT file FROM contents WHERE (dataset, file) > ($1, $2) AND dataset <= $1 ORDER BY dataset, file LIMIT $3;

-- name: of_files
SELECT e.* FROM unnest($1::bigint[]) file, events_of(file) e WHERE (did, id) > ($2, $3) ORDER BY did, id LIMIT $4;

-- name: forget_losses
DELETE FROM losses WHERE id = ANY(ARRAY(
    SELECT id FROM losses WHERE outcome > 'lost' AND found_at < now() - $1::interval LIMIT $2)) RETURNING 1;

-- name: forget_dark_files
DELETE FROM dark_files WHERE state >= 'deleted' AND (store, key) IN (
    SELECT store, key FROM dark_files WHERE state >= 'deleted' AND changed_at < now() - $1::interval LIMIT $2)
RETURNING 1;
