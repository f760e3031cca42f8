-- name: set
INSERT INTO limits AS l SELECT * FROM unnest($1::int[], $2::text[], $3::bigint[])
ON CONFLICT (account, expression) DO UPDATE SET bytes = excluded.bytes WHERE l.bytes IS DISTINCT FROM excluded.bytes
RETURNING account, expression, bytes;

-- name: remove
DELETE FROM limits WHERE account = $1 AND expression = $2 RETURNING true;

-- name: limits
SELECT account, expression, bytes FROM limits WHERE account = ANY($1::int[]) ORDER BY 1, 2;

-- name: usage
-- One statement, so that bytes moving from a reservation to locks are seen exactly once.
SELECT account, store, sum(files)::bigint, sum(bytes)::bigint, sum(held)::bigint, sum(spare)::bigint FROM (
    SELECT subject, part, files, bytes, 0, 0 FROM counters WHERE kind = 'usage' AND subject = ANY($1::int[])
    UNION ALL SELECT subject, part, 0, 0, bytes, 0 FROM counters WHERE kind IN ('held', 'fresh') AND subject = ANY($1::int[])
    UNION ALL SELECT subject, part, 0, 0, 0, bytes FROM counters WHERE kind = 'spare' AND subject = ANY($1::int[])
    UNION ALL SELECT account, store, 0, bytes, 0, 0 FROM reservations WHERE account = ANY($1::int[])
) u (account, store, files, bytes, held, spare) GROUP BY 1, 2;

-- name: has_unlimited
SELECT EXISTS (SELECT FROM limits WHERE account = ANY($1::int[]) AND bytes IS NULL);

-- name: raise_grid_version
-- By the table's trigger, which fires for each statement.
DELETE FROM settings WHERE false;

-- name: await_planners
-- The lock that `keep_grid` shares.
SELECT pg_advisory_xact_lock(0, 3);
