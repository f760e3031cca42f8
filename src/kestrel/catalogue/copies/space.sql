-- name: used
-- Here and below, all but `Occupancy.UNPAID`.
SELECT store, (SELECT coalesce(sum(bytes), 0)::bigint FROM counters WHERE kind = 'stored' AND subject = store AND part <> 3)
FROM unnest($1::int[]) store;

-- name: written
-- `Occupancy.AVAILABLE` and `LEAVING`.
SELECT store, (SELECT coalesce(sum(bytes), 0)::bigint FROM counters WHERE kind = 'stored' AND subject = store AND part IN (0, 2))
FROM unnest($1::int[]) store;

-- name: outlook
SELECT (SELECT coalesce(sum(bytes), 0)::bigint FROM counters WHERE kind = 'stored' AND subject = $1::int AND part <> 3) AS used,
    (SELECT coalesce(sum(bytes), 0)::bigint FROM (
        SELECT bytes, blamed FROM tasks WHERE job = 'reap' AND store = $1 AND holder IS NULL
            AND (due < now() + '1 hour' OR attempts > 0)
        UNION ALL SELECT bytes, blamed FROM tasks WHERE holder IS NOT NULL AND job = 'reap' AND store = $1) t
     WHERE coalesce(blamed, 0) <> ALL($2::int[])) AS going;

-- name: least_used
SELECT file FROM replica_notes WHERE store = $1 AND cached_at IS NOT NULL ORDER BY cached_at LIMIT $2;

-- name: cached_at
SELECT file FROM replica_notes WHERE store = ANY($1::int[]) AND cached_at IS NOT NULL AND in_share(ARRAY[file], $3, $4)
LIMIT $2;
