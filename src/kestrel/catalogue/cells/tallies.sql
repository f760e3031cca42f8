-- name: own
-- As `used` and `written` in space.sql.
SELECT subject, coalesce(sum(bytes) FILTER (WHERE part <> 3), 0)::bigint, coalesce(sum(bytes) FILTER (WHERE part IN (0, 2)), 0)::bigint
FROM counters WHERE kind = 'stored' GROUP BY subject;

-- name: exchange
WITH posted AS (
    INSERT INTO store_tallies AS t VALUES ($1, $2)
    ON CONFLICT (cell) DO UPDATE SET tallies = excluded.tallies WHERE t.tallies <> excluded.tallies)
SELECT (one ->> 0)::int, sum((one ->> 1)::bigint)::bigint, sum((one ->> 2)::bigint)::bigint, sum((one ->> 3)::bigint)::bigint
FROM store_tallies, jsonb_array_elements(tallies) one WHERE cell <> $1 GROUP BY 1;

-- name: keep
WITH gone AS (DELETE FROM stored_elsewhere WHERE store <> ALL($1::int[]))
INSERT INTO stored_elsewhere AS old SELECT * FROM unnest($1, $2::bigint[], $3::bigint[], $4::bigint[])
ON CONFLICT (store) DO UPDATE SET used = excluded.used, written = excluded.written, awaited = excluded.awaited
WHERE old IS DISTINCT FROM excluded;
