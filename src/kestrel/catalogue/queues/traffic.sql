-- name: add
-- A destination has one mover, or a few, so its rows are seldom waited for.
WITH new (source, destination, activity, files, bytes, failed, error) AS (
    SELECT * FROM unnest($1::int[], $2::int[], $3::text[], $4::bigint[], $5::bigint[], $6::bigint[], $7::text[])),
lately AS (
    INSERT INTO link_totals AS t (bucket, source, destination, activity, files, bytes, failed, error)
    SELECT date_bin($8, catalogue_now(), 'epoch'), * FROM new
    ON CONFLICT (bucket, source, destination, activity) DO UPDATE SET files = t.files + excluded.files,
        bytes = t.bytes + excluded.bytes, failed = t.failed + excluded.failed, error = coalesce(excluded.error, t.error))
INSERT INTO traffic_days AS t (day, source, destination, activity, files, bytes, failed)
SELECT $9, coalesce(s.name, ''), d.name, activity, sum(files), sum(bytes), sum(failed)
FROM new, LATERAL (SELECT name FROM stores WHERE id = source OFFSET 0) s,
    LATERAL (SELECT name FROM stores WHERE id = destination OFFSET 0) d
GROUP BY d.name, activity, ROLLUP (s.name) ORDER BY 2, 3, 4
ON CONFLICT (day, source, destination, activity) DO UPDATE
SET files = t.files + excluded.files, bytes = t.bytes + excluded.bytes, failed = t.failed + excluded.failed;

-- name: trim
DELETE FROM link_totals WHERE ctid = ANY(ARRAY(
    SELECT ctid FROM link_totals WHERE bucket < catalogue_now() - $1::interval ORDER BY bucket LIMIT 20000
    FOR UPDATE SKIP LOCKED));
