-- name: note
WITH old AS (
    DELETE FROM misfits WHERE (store, file) IN (
        SELECT store, file FROM misfits WHERE store = $1 AND file <> $2 AND at < catalogue_now() - $4::interval
        FOR UPDATE SKIP LOCKED))
INSERT INTO misfits VALUES ($1, $2, $3) ON CONFLICT (store, file) DO UPDATE SET bytes = excluded.bytes, at = excluded.at;

-- name: renew
UPDATE misfits SET at = catalogue_now() WHERE (store, file) = ($1, $2) AND at >= catalogue_now() - $3::interval RETURNING bytes;

-- name: forget
DELETE FROM misfits WHERE (store, file) = ($1, $2);
