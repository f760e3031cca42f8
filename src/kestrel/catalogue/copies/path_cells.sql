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
SELECT key, store FROM unnest($1::uuid[], $2::int[]) asked (key, store) JOIN claimed_paths c USING (key, store)
FOR SHARE OF c;

-- name: try_claims
-- Only an insert waits for a claim that is still prepared. It gives those that were free.
WITH tried AS (
    INSERT INTO claimed_paths AS c (key, store) SELECT * FROM unnest($1::uuid[], $2::int[])
    ON CONFLICT (key, store) DO UPDATE SET file = c.file RETURNING key, store, xmax = 0 AS free)
SELECT key, store FROM tried WHERE free;

-- name: drop_claims
DELETE FROM claimed_paths c USING unnest($1::uuid[], $2::int[]) old (key, store)
WHERE (c.key, c.store) = (old.key, old.store);

-- name: claims_after
SELECT key, store FROM claimed_paths WHERE (key, store) > ($1, $2) ORDER BY key, store LIMIT $3;
