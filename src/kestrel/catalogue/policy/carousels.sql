-- name: members
SELECT d.id, d.scope, d.name, files, size FROM beneath($1) b, live_did(b.did) d,
    LATERAL (SELECT coalesce(sum(files), 0)::bigint AS files, coalesce(sum(bytes), 0)::bigint AS size FROM counters
             WHERE kind = 'content' AND subject = d.id) total
WHERE d.kind = 'dataset' LIMIT $2;

-- name: terms_of
SELECT did, store, account FROM carousels WHERE uuid = $1;

-- name: add
INSERT INTO carousels (uuid, did, store, account, name, disk, priority) VALUES ($1, $2, $3, $4, $5, $6, $7)
ON CONFLICT DO NOTHING RETURNING id;

-- name: running_like
SELECT uuid FROM carousels WHERE (did, store, account) = ($1, $2, $3) AND ended_at IS NULL;

-- name: add_datasets
INSERT INTO carousel_datasets (carousel, position, dataset, scope, name, files, bytes)
SELECT * FROM unnest($1::bigint[], $2::int[], $3::bigint[], $4::text[], $5::text[], $6::bigint[], $7::bigint[]);

-- name: between
SELECT id, uuid, account FROM carousels WHERE uuid BETWEEN $1 AND $2 LIMIT 2;

-- name: take
SELECT FROM carousels WHERE id = $1 FOR NO KEY UPDATE;

-- name: named
SELECT d.scope, d.name, state, position FROM unnest($1::bigint[], $2::text[], $3::text[]) asked (carousel, scope, name),
    LATERAL (SELECT * FROM carousel_datasets d
             WHERE (d.carousel, d.scope, d.name) = (asked.carousel, asked.scope, asked.name) OFFSET 0) d;

-- name: free
UPDATE carousel_datasets SET state = CASE state WHEN 'waiting' THEN 'gone' ELSE 'freed' END, freed_at = catalogue_now(),
    note = CASE WHEN state <> 'ready' THEN $3 END
WHERE carousel = $1 AND state IN ('waiting', 'recalling', 'ready') AND ($2::int[] IS NULL OR position = ANY($2));

-- name: stop
UPDATE carousels SET stopped = true, error = NULL WHERE id = $1 AND ended_at IS NULL RETURNING true;

-- name: latest
SELECT id FROM carousels WHERE id > 0 AND account = coalesce($1, account) ORDER BY ended_at IS NOT NULL, id DESC LIMIT $2;

-- name: described
SELECT replace(uuid::text, '-', '') AS id, name AS did, (SELECT name FROM accounts WHERE id = account) AS account, store,
    disk, stopped, created_at, ended_at, error, totals.*
FROM unnest($1::bigint[]) WITH ORDINALITY asked (id, place) JOIN carousels c USING (id), LATERAL (
    SELECT sum(occupies)::bigint AS disk_used, sum(bytes)::bigint AS bytes,
        coalesce(sum(bytes) FILTER (WHERE whole), 0)::bigint AS bytes_recalled,
        count(*) FILTER (WHERE state = 'waiting') AS waiting, count(*) FILTER (WHERE state = 'recalling') AS recalling,
        count(*) FILTER (WHERE state = 'ready') AS ready, count(*) FILTER (WHERE state IN ('freed', 'leaving')) AS leaving,
        count(*) FILTER (WHERE state = 'gone' AND whole) AS done, count(*) FILTER (WHERE state = 'gone' AND NOT whole) AS skipped,
        (coalesce(sum(bytes) FILTER (WHERE whole OR freed_at IS NULL), 0)::bigint,
         coalesce(sum(bytes) FILTER (WHERE whole), 0)::bigint,
         coalesce(sum(bytes) FILTER (WHERE whole AND freed_at IS NOT NULL), 0)::bigint,
         extract(epoch FROM catalogue_now() - min(began_at))::float8, extract(epoch FROM catalogue_now() - min(ready_at))::float8,
         extract(epoch FROM avg(freed_at - ready_at))::float8) AS course
    FROM (SELECT *, ready_at IS NOT NULL AS whole FROM carousel_datasets WHERE carousel = c.id) d) totals
ORDER BY place;

-- name: datasets
SELECT scope || ':' || name, state, files, bytes, replace(rule::text, '-', ''), ready_at, note FROM carousel_datasets
WHERE carousel = $1 AND state = ANY($2::text[]) ORDER BY position;

-- name: uuid_of_rule
SELECT uuid FROM rules WHERE id = $1;

-- name: store_of_rule
SELECT store FROM carousel_datasets d JOIN carousels c ON c.id = d.carousel WHERE rule = $1;

-- name: forget_ended
DELETE FROM carousels WHERE ended_at < catalogue_now() - $1::interval;
