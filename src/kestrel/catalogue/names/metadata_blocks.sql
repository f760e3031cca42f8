-- name: rows
SELECT block, key, imported, places, ARRAY(SELECT value::text FROM jsonb_array_elements(vals) value)
FROM metadata_blocks WHERE block = ANY($1::bigint[]) AND ($2::text[] IS NULL OR key = ANY($2)) ORDER BY block, key FOR UPDATE;

-- name: reserve
SELECT FROM metadata_blocks WHERE block = ANY($1::bigint[]) AND key = ANY($2::text[]) ORDER BY block, key FOR UPDATE;

-- name: put
INSERT INTO metadata_blocks
SELECT block, imported, key, places, min_number, max_number, min_text, max_text, vals::jsonb
FROM unnest($1::bigint[], $2::text[], $3::bigint[], $4::bytea[], $5::text[]) new (block, key, imported, places, vals),
    LATERAL (SELECT min(number) AS min_number, max(number) AS max_number, min(text) AS min_text, max(text) AS max_text
             FROM (SELECT number_in(value) AS number, value #>> '{}' AS text FROM jsonb_array_elements(vals::jsonb) value) each) ends
ON CONFLICT (block, key) DO UPDATE SET (imported, places, least_number, greatest_number, least_text, greatest_text, vals) = (
    excluded.imported, excluded.places, excluded.least_number, excluded.greatest_number, excluded.least_text,
    excluded.greatest_text, excluded.vals);

-- name: drop
DELETE FROM metadata_blocks b USING unnest($1::bigint[], $2::text[]) gone (block, key) WHERE (b.block, b.key) = (gone.block, gone.key);

-- name: take_loose
DELETE FROM metadata m USING unnest($1::bigint[]) block
WHERE did BETWEEN block << 6 AND (block << 6) + 63 AND (SELECT true FROM collections WHERE id = m.did) IS NULL
RETURNING did, key, value::text;

-- name: take_records
DELETE FROM imported_dids i USING unnest($1::bigint[]) block
WHERE did BETWEEN block << 6 AND (block << 6) + 63 AND (SELECT true FROM collections WHERE id = i.did) IS NULL
RETURNING did, created_at, metadata;

-- name: keep_records
INSERT INTO imported_dids AS old SELECT did, NULL, taken::jsonb FROM unnest($1::bigint[], $2::text[]) new (did, taken)
ON CONFLICT (did) DO UPDATE SET metadata = old.metadata || excluded.metadata;

-- name: put_dates
INSERT INTO imported_dates AS old
SELECT block, array_agg(at ORDER BY n) FROM (
    SELECT DISTINCT ON (id) id >> 6 AS block, id AS n, at FROM (
        SELECT * FROM unnest($1::bigint[], $2::timestamptz[]) given (id, at)
        UNION ALL SELECT generate_series(block << 6, (block << 6) + 63), NULL FROM (SELECT DISTINCT unnest($1) >> 6) b (block)) each
    ORDER BY id, at) padded
GROUP BY block
ON CONFLICT (block) DO UPDATE SET dates = ARRAY(SELECT coalesce(had, new) FROM unnest(old.dates, excluded.dates) two (had, new))
WHERE EXISTS (SELECT FROM unnest(old.dates, excluded.dates) two (had, new) WHERE had IS NULL AND new IS NOT NULL);

-- name: pack_unchecked
WITH loose AS (
    DELETE FROM unchecked_md5s USING unnest($1::bigint[]) block WHERE file BETWEEN block << 6 AND (block << 6) + 63 RETURNING block, file)
INSERT INTO unchecked_blocks AS old SELECT block, bit_or(1::bigint << (file & 63)::int) FROM loose GROUP BY block
ON CONFLICT (block) DO UPDATE SET files = old.files | excluded.files;

-- name: taken
SELECT id, key, value_in(places, vals, id) FROM unnest($1::bigint[]) id JOIN metadata_blocks ON block = id >> 6
WHERE imported >> (id & 63)::int & 1 = 1
UNION ALL SELECT did, key, value FROM imported_dids, jsonb_each(metadata) WHERE did = ANY($1);

-- name: queue
INSERT INTO loose_metadata (block) SELECT unnest($1::bigint[]);

-- name: take_due
DELETE FROM loose_metadata WHERE ctid = ANY(ARRAY(
    SELECT ctid FROM loose_metadata WHERE at <= catalogue_now() - $1::interval ORDER BY at LIMIT $2 FOR UPDATE SKIP LOCKED))
RETURNING block;

-- name: loose_between
SELECT did >> 6 FROM metadata WHERE did > $1 AND did <= $2 UNION SELECT did >> 6 FROM imported_dids WHERE did > $1 AND did <= $2;

-- name: forget
WITH records AS (DELETE FROM imported_dids WHERE did = ANY($1::bigint[])), removed AS (DELETE FROM removed_keys WHERE did = ANY($1))
DELETE FROM metadata WHERE did = ANY($1);
