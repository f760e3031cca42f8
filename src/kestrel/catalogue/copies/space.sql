-- name: used
-- Here and below, all but `Occupancy.UNPAID`.
SELECT store, (SELECT coalesce(sum(bytes), 0)::bigint FROM counters WHERE kind = 'stored' AND subject = store AND part <> 3)
FROM unnest($1::int[]) store;

-- name: outlook
SELECT (SELECT coalesce(sum(bytes), 0)::bigint FROM counters WHERE kind = 'stored' AND subject = $1::int AND part <> 3) AS used,
    (SELECT coalesce(sum(bytes), 0)::bigint FROM (
        SELECT bytes FROM tasks WHERE job = 'reap' AND store = $1 AND holder IS NULL
            AND (due < now() + '1 hour' OR attempts > 0)
        UNION ALL SELECT bytes FROM tasks WHERE holder IS NOT NULL AND job = 'reap' AND store = $1) t) AS going;

-- name: least_used
-- The oldest, until their bytes reach $3.
SELECT file FROM (
    SELECT file, sum(bytes) OVER (ORDER BY cached_at, file) - bytes AS ahead FROM (
        SELECT file, cached_at, (SELECT bytes FROM dids WHERE id = file) FROM replica_notes
        WHERE store = $1 AND cached_at IS NOT NULL ORDER BY cached_at LIMIT $2) oldest) summed
WHERE ahead < $3::bigint;

-- name: cached_at
SELECT file FROM replica_notes WHERE store = ANY($1::int[]) AND cached_at IS NOT NULL LIMIT $2;
