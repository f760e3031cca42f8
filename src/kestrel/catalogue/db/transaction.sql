-- name: lock
SELECT count(pg_advisory_xact_lock($1::int, key)) FROM unnest($2::int[]) key;

-- name: lock_shared
SELECT count(pg_advisory_xact_lock_shared($1::int, key)) FROM unnest($2::int[]) key;

-- name: try_lock
SELECT pg_try_advisory_xact_lock($1::int, $2::int);

-- name: add_counts
-- Takes the lowest shard that no other transaction is writing, so a counter is never waited for.
WITH free AS MATERIALIZED (
    SELECT shard FROM (SELECT generate_series(0, 32767) AS shard) s WHERE pg_try_advisory_xact_lock(1, shard) LIMIT 1)
INSERT INTO counters AS c (kind, subject, part, files, bytes, shard)
SELECT *, (SELECT shard FROM free) FROM unnest($1::counter_kind[], $2::bigint[], $3::int[], $4::bigint[], $5::bigint[])
ON CONFLICT (kind, subject, part, shard) DO UPDATE SET files = c.files + excluded.files, bytes = c.bytes + excluded.bytes;

-- name: add_events
INSERT INTO event_batches (dids, codes, words)
SELECT dids::bigint[], codes, words::jsonb FROM unnest($1::text[], $2::bytea[], $3::text[]) new (dids, codes, words);

-- name: stir
INSERT INTO stirred (rules) SELECT rules::bigint[] FROM unnest($1::text[]) rules;
