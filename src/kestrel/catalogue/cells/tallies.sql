-- name: own
-- As `used` and `written` in space.sql, and `contents` in stores.sql.
SELECT subject, coalesce(sum(bytes) FILTER (WHERE part <> 3), 0)::bigint, coalesce(sum(bytes) FILTER (WHERE part IN (0, 2)), 0)::bigint,
    coalesce(sum(files) FILTER (WHERE part <> 4), 0)::bigint
FROM counters WHERE kind = 'stored' GROUP BY subject;

-- name: exchange
SELECT stores, used, written, awaited, files
FROM exchange_tallies(($1::int, $2::int[], $3::bigint[], $4::bigint[], $5::bigint[], $6::bigint[])::store_tallies);

-- name: keep
WITH gone AS (DELETE FROM stored_elsewhere WHERE store <> ALL($1::int[]))
INSERT INTO stored_elsewhere AS old SELECT * FROM unnest($1, $2::bigint[], $3::bigint[], $4::bigint[], $5::bigint[])
ON CONFLICT (store) DO UPDATE SET used = excluded.used, written = excluded.written, awaited = excluded.awaited, files = excluded.files
WHERE old IS DISTINCT FROM excluded;
