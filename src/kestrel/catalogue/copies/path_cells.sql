-- name: cells
SELECT key, store, cell FROM unnest($1::uuid[], $2::int[]) asked (key, store) JOIN path_cells USING (key, store);

-- name: hold
-- Gives the cell that each led to, or NULL for one that it has added.
INSERT INTO path_cells AS p SELECT * FROM unnest($1::uuid[], $2::int[], $3::int[])
ON CONFLICT (key, store) DO UPDATE SET cell = p.cell RETURNING key, store, CASE WHEN xmax <> 0 THEN cell END;

-- name: lead
UPDATE path_cells p SET cell = new.cell FROM unnest($1::uuid[], $2::int[], $3::int[]) new (key, store, cell)
WHERE (p.key, p.store) = (new.key, new.store);

-- name: note_newest
-- It takes the place of the earlier ones, but waits for none.
WITH earlier AS (
    DELETE FROM newest_paths WHERE (store, cell) = ($2, $3) AND key IN (
        SELECT key FROM newest_paths WHERE (store, cell) = ($2, $3) AND key <> $1 FOR UPDATE SKIP LOCKED))
INSERT INTO newest_paths (key, store, cell) VALUES ($1, $2, $3)
ON CONFLICT (store, cell, key) DO UPDATE SET at = excluded.at;

-- name: settled_claims
SELECT key, store FROM share_claims($1::uuid[], $2::int[]);

-- name: try_claims
SELECT key, store FROM try_claims($1::uuid[], $2::int[]);

-- name: drop_claims
SELECT drop_claims($1::uuid[], $2::int[]);

-- name: claims_after
SELECT key, store FROM page_of_claims($1, $2, $3);

-- name: note_contents
INSERT INTO path_cells SELECT key, store, -store FROM unnest($1::uuid[], $2::int[]) new (key, store)
ON CONFLICT DO NOTHING RETURNING key, store;

-- name: content_cells
SELECT asked, ARRAY(SELECT cell FROM path_cells WHERE key = asked AND store < 0) FROM unnest($1::uuid[]) asked;

-- name: unsettled
-- The cell whose word this start awaits, and the prepared branches: of those in $1, or all.
SELECT awaited, ARRAY(SELECT gid FROM pg_prepared_xacts WHERE database = current_database() AND coalesce(gid = ANY($1::text[]), true))
FROM this_start;

-- name: contents_after
SELECT key, store, coalesce(c.bytes, f.bytes), coalesce(c.adler32, f.adler32)
FROM page_of_claims($1, $2, $3) c
LEFT JOIN did(CASE WHEN c.bytes IS NULL THEN c.file END) f ON true ORDER BY key, store;

-- name: entered
SELECT cell FROM entered_contents WHERE era = $1;

-- name: note_entered
INSERT INTO entered_contents VALUES ($1, $2) ON CONFLICT (cell) DO UPDATE SET era = $2;
