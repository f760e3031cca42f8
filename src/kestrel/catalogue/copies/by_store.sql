-- name: note
INSERT INTO store_changes (stores, files) VALUES ($1::int[], $2::bigint[]);

-- name: page
SELECT file FROM files_at($1, $2, (SELECT end_of_page_at($1, $2, $3))) file WHERE file > $2 ORDER BY file LIMIT $3;

-- name: end_of_page
SELECT end_of_page_at($1, $2, $3);

-- name: unfolded
SELECT EXISTS (SELECT FROM store_changes);

-- name: fold
WITH taken AS (DELETE FROM store_changes WHERE id = ANY(ARRAY(SELECT id FROM store_changes ORDER BY id LIMIT $1)) RETURNING *),
latest AS (
    SELECT DISTINCT ON (file, abs(store)) file, store
    FROM (SELECT id, unnest(stores), unnest(files) FROM taken) change (id, store, file) ORDER BY file, abs(store), id DESC),
blocks AS (
    SELECT abs(store) AS store, file >> 9 AS block, coalesce(bit_or(bit_of(file)) FILTER (WHERE store > 0), 0::bit(512)) AS come,
        ~coalesce(bit_or(bit_of(file)) FILTER (WHERE store < 0), 0::bit(512)) AS staying
    FROM latest GROUP BY 1, 2),
merged AS (
    MERGE INTO store_files old USING blocks new ON (old.store, old.block) = (new.store, new.block)
    WHEN MATCHED AND bit_count((bits & staying) | come) = 0 THEN DELETE
    WHEN MATCHED THEN UPDATE SET bits = (bits & staying) | come
    WHEN NOT MATCHED AND bit_count(come) > 0 THEN INSERT (store, block, bits) VALUES (new.store, new.block, come))
SELECT count(*) FROM taken;

-- name: some_files
SELECT files_at($1, first, first + 511) FROM (
    SELECT 512 * coalesce(
        (SELECT min(block) FROM store_files WHERE store = $1 AND block >= low + floor($2::float8 * (high - low))::bigint),
        (SELECT files[array_position(stores, $1)] >> 9 FROM store_changes WHERE $1 = ANY(stores) LIMIT 1))
    FROM (SELECT min(block), max(block) FROM store_files WHERE store = $1) span (low, high)) start (first);
