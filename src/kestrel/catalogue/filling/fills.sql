-- name: first
-- The others may take days, which deletion must not wait for.
SELECT * FROM fills ORDER BY protects DESC, id LIMIT 1;

-- name: left
SELECT name, definition IS NOT NULL, protects, least(0.99, coalesce(CASE WHEN definition IS NULL
    THEN rows / (SELECT greatest(reltuples, 1) FROM pg_class WHERE oid = to_regclass(relation))
    -- A build reads the table, writes the index, and reads both again.
    ELSE (SELECT (CASE WHEN phase LIKE 'index validation: scanning table' THEN 2 + read
                       WHEN phase LIKE 'index validation%' OR phase = 'waiting for old snapshots' THEN 2
                       WHEN phase LIKE 'building index: %ing%tuples%' THEN 1
                       WHEN phase LIKE 'building index%' THEN read END) / 3
          FROM pg_stat_progress_create_index, LATERAL (SELECT blocks_done::float8 / greatest(blocks_total, 1) AS read) so_far
          WHERE datname = current_database() AND index_relid = to_regclass(name) LIMIT 1) END, 0))::float8
FROM fills ORDER BY protects DESC, id;

-- name: take
SELECT * FROM fills WHERE id = $1 FOR UPDATE SKIP LOCKED;

-- name: page
SELECT max({key})::bigint, count(*) FROM (SELECT {key} FROM {relation} WHERE {key} > $1::bigint ORDER BY {key} LIMIT $2) page;

-- name: go_on
UPDATE fills SET after = $2, rows = rows + $3 WHERE id = $1;

-- name: finish
DELETE FROM fills WHERE id = $1;
