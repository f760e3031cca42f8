-- name: take
SELECT after_file FROM recounting FOR UPDATE SKIP LOCKED;

-- name: page
SELECT last, ARRAY(SELECT DISTINCT file FROM kept_waiting(ids)) FROM (
    SELECT max(file) AS last, array_agg(file) FILTER (WHERE NOT counted) AS ids
    FROM (SELECT file, counted FROM file_states WHERE file > $1 ORDER BY file LIMIT $2) some_files) page;

-- name: go_on
UPDATE recounting SET after_file = $1;

-- name: finish
DELETE FROM recounting;
