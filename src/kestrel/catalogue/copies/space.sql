-- name: used
-- Here and below, all but `Occupancy.UNPAID`.
SELECT store, (SELECT coalesce(sum(bytes), 0)::bigint FROM counters WHERE kind = 'stored' AND subject = store AND part <> 3)
    + coalesce((SELECT used FROM stored_elsewhere e WHERE e.store = s.store), 0)
FROM unnest($1::int[]) s (store);

-- name: arriving
-- `Occupancy.ARRIVING`, in files.
SELECT store, (SELECT coalesce(sum(files), 0)::bigint FROM counters WHERE kind = 'stored' AND subject = store AND part = 1)
FROM unnest($1::int[]) s (store);

-- name: written
-- `Occupancy.AVAILABLE` and `LEAVING`.
SELECT store, (SELECT coalesce(sum(bytes), 0)::bigint FROM counters WHERE kind = 'stored' AND subject = store AND part IN (0, 2))
    + coalesce((SELECT written FROM stored_elsewhere e WHERE e.store = s.store), 0)
FROM unnest($1::int[]) s (store);

-- name: outlook
SELECT (SELECT coalesce(sum(bytes), 0)::bigint FROM counters WHERE kind = 'stored' AND subject = $1::int AND part <> 3)
        + coalesce((SELECT used FROM stored_elsewhere WHERE store = $1), 0) AS used,
    (SELECT coalesce(sum(bytes), 0)::bigint FROM (
        SELECT bytes, blamed FROM tasks WHERE job = 'reap' AND store = $1 AND holder IS NULL
            AND (due < catalogue_now() + '1 hour' OR attempts > 0)
        UNION ALL SELECT bytes, blamed FROM tasks WHERE holder IS NOT NULL AND job = 'reap' AND store = $1) t
     WHERE coalesce(blamed, 0) <> ALL($2::int[])) AS going;

-- name: evicting
-- What a cache is about to delete: the bytes of new tasks, and the files of those that were put off, which may hold less.
-- Then the stores that fail its other deletions: witnesses, and the cache itself once it has failed over $4 bytes.
-- Such a store is tried with more replicas at growing intervals, since it may fail for only a few files.
-- One that is busy makes no failed attempt, and is known only after a request has been repeated for 2 minutes.
WITH queued AS (
    SELECT * FROM tasks WHERE job = 'reap' AND store = $1 AND holder IS NULL AND (error IS NOT NULL OR due <= catalogue_now() + $6::interval)
    UNION ALL SELECT * FROM tasks WHERE holder IS NOT NULL AND job = 'reap' AND store = $1),
judged AS (
    SELECT files, bytes, blamed, since, attempts, error IS NULL AND due <= since AS new, CASE
        WHEN error IS NULL THEN true
        WHEN blamed IS NOT NULL THEN blamed <> ALL($2::int[]) AND since > catalogue_now() - $5::interval
        WHEN error ~ $7::text THEN true  -- The witness is settling or being recalled, which ends by itself.
        ELSE error <> $3 AND since > catalogue_now() - '10min'::interval AND due < catalogue_now() + '2min' END AS going
    FROM queued)
SELECT (SELECT coalesce(sum(bytes), 0)::bigint FROM judged WHERE new),
    ARRAY(SELECT DISTINCT unnest(files) FROM judged WHERE going AND NOT new), ARRAY(
    SELECT blamed FROM judged WHERE NOT going AND blamed IS NOT NULL GROUP BY blamed
    HAVING (blamed <> $1 OR sum(bytes) > $4::bigint) AND catalogue_now() - max(since) < CASE WHEN min(attempts) = 0 THEN '5min'
        ELSE least('5min', 3 * $5::interval * count(*) FILTER (WHERE since > catalogue_now() - '1h'::interval)) END);

-- name: cached_bytes
-- Of the replicas that have a copy at another store, not among $3. Those after the first $4 are taken to have one.
-- It stops counting at $2.
WITH cached AS NOT MATERIALIZED (
    SELECT (SELECT bytes FROM did(file)) AS bytes
    FROM (SELECT file, row_number() OVER (ROWS UNBOUNDED PRECEDING) AS place FROM replica_notes
          WHERE store = $1 AND cached_at > 'epoch') n
    WHERE place > $4 OR EXISTS (SELECT FROM state_of(n.file) f, unpacked_replicas(f.replicas) r
        WHERE r.state = 'available' AND r.store <> $1 AND r.store <> ALL($3::int[]) OFFSET 0))
SELECT coalesce(
    (SELECT total FROM (SELECT sum(bytes) OVER (ROWS UNBOUNDED PRECEDING) AS total FROM cached) running
     WHERE total >= $2::bigint LIMIT 1),
    (SELECT sum(bytes) FROM cached), 0)::bigint;

-- name: longest_unused
SELECT catalogue_now() - min(cached_at) FROM replica_notes WHERE store = $1 AND cached_at > 'epoch';

-- name: cached_at
SELECT file FROM replica_notes WHERE store = ANY($1::int[]) AND cached_at >= 'epoch' AND in_share(ARRAY[file], $3, $4)
LIMIT $2;
