-- name: note
INSERT INTO traffic_batches (carried, failed) SELECT carried::jsonb, failed::jsonb FROM unnest($1::text[], $2::text[]) new (carried, failed);

-- name: any_noted
SELECT true FROM traffic_batches ORDER BY id LIMIT 1;

-- name: take
DELETE FROM traffic_batches WHERE id = ANY(ARRAY(SELECT id FROM traffic_batches ORDER BY id LIMIT $1 FOR UPDATE SKIP LOCKED))
RETURNING at, carried, failed;

-- name: add
-- Rows are written in order, so movers that add at once take turns.
WITH new (at, day, source, destination, activity, files, bytes, failed, error) AS (
    SELECT * FROM unnest($1::timestamptz[], $2::date[], $3::int[], $4::int[], $5::text[], $6::bigint[], $7::bigint[],
        $8::bigint[], $9::text[])),
lately AS (
    INSERT INTO link_totals AS t (bucket, source, destination, activity, files, bytes, failed, error)
    SELECT date_bin($10, at, 'epoch'), source, destination, activity, sum(files), sum(bytes), sum(failed), max(error)
    FROM new GROUP BY 1, 2, 3, 4 ORDER BY 1, 2, 3, 4
    ON CONFLICT (bucket, source, destination, activity) DO UPDATE SET files = t.files + excluded.files,
        bytes = t.bytes + excluded.bytes, failed = t.failed + excluded.failed, error = coalesce(excluded.error, t.error))
INSERT INTO traffic_days AS t (day, source, destination, activity, files, bytes, failed)
SELECT day, coalesce(s.name, ''), d.name, activity, sum(files), sum(bytes), sum(failed)
FROM new, LATERAL (SELECT name FROM stores WHERE id = source OFFSET 0) s,
    LATERAL (SELECT name FROM stores WHERE id = destination OFFSET 0) d
GROUP BY day, d.name, activity, ROLLUP (s.name) ORDER BY 1, 2, 3, 4
ON CONFLICT (day, source, destination, activity) DO UPDATE
SET files = t.files + excluded.files, bytes = t.bytes + excluded.bytes, failed = t.failed + excluded.failed;

-- name: trim
DELETE FROM link_totals WHERE ctid = ANY(ARRAY(
    SELECT ctid FROM link_totals WHERE bucket < catalogue_now() - $1::interval ORDER BY bucket LIMIT 20000
    FOR UPDATE SKIP LOCKED));
