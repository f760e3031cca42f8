-- name: recent
-- Opens each of the other statements. Takes the span, and the sources and destinations or NULL for all.
WITH recent AS (
    SELECT * FROM link_totals WHERE bucket > catalogue_now() - $1::interval
        AND ($2::int[] IS NULL OR source IN (SELECT unnest($2)))
        AND ($3::int[] IS NULL OR destination IN (SELECT unnest($3))))

-- name: over_time
SELECT at, sum(files)::bigint, sum(bytes)::bigint, sum(failed)::bigint FROM (
    SELECT date_bin($4, bucket, 'epoch') AS at, sum(files) AS files, sum(bytes) AS bytes, sum(failed) AS failed
    FROM recent GROUP BY bucket
    UNION ALL
    SELECT at, 0, 0, 0 FROM generate_series(date_bin($4, catalogue_now() - $1, 'epoch'), catalogue_now(), $4) at) steps
WHERE at > catalogue_now() - $1 AND at <= catalogue_now() - $4 GROUP BY at ORDER BY at;

-- name: by_group
-- The names are looked up in JSON objects, because these sessions may not use hash joins.
SELECT (SELECT jsonb_object_agg(id, name) FROM unnest($4::int[], $5::text[]) named (id, name)) ->> source::text,
    (SELECT jsonb_object_agg(id, name) FROM unnest($6::int[], $7::text[]) named (id, name)) ->> destination::text,
    sum(files)::bigint, sum(bytes)::bigint, sum(failed)::bigint
FROM (SELECT source, destination, sum(files) AS files, sum(bytes) AS bytes, sum(failed) AS failed FROM recent
      GROUP BY 1, 2) links
WHERE source IN (SELECT unnest($4)) IS TRUE AND destination IN (SELECT unnest($6)) IS TRUE
GROUP BY 1, 2;

-- name: failing
SELECT s.name, d.name, (
        SELECT sum(files)::bigint
        FROM generate_series(date_bin($5, catalogue_now() - $1, 'epoch') + $5, catalogue_now(), $5) at, LATERAL (
            SELECT files FROM link_totals
            WHERE (bucket, source, destination) = (at, worst.source, worst.destination) OFFSET 0) each),
    failed, error
FROM (SELECT source, destination, sum(failed)::bigint AS failed, (array_agg(error ORDER BY bucket DESC))[1] AS error
      FROM recent WHERE failed > 0 GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT $4) worst
JOIN stores s ON s.id = source JOIN stores d ON d.id = destination ORDER BY failed DESC, source, destination;

-- name: on_links
SELECT * FROM (
    SELECT (SELECT name FROM stores WHERE id = source) AS source, (SELECT name FROM stores WHERE id = destination) AS destination,
        sum(files)::bigint AS files, sum(failed)::bigint AS failed
    FROM recent WHERE source = ANY(ARRAY(SELECT id FROM stores WHERE name = ANY($4::text[])))
    GROUP BY recent.source, recent.destination) links
WHERE (source, destination) IN (SELECT * FROM unnest($4, $5::text[]));
