-- name: claimants
SELECT file FROM claimed_paths
WHERE store = $1 AND key = ANY(ARRAY(SELECT md5(unnest($2::text[]))::uuid)) AND file IS NOT NULL;

-- name: end_expired_reservations
DELETE FROM early_paths e USING unnest($1::int[], $2::text[], $3::bigint[], $4::bigint[]) p (store, path, file, incarnation)
WHERE (e.file, e.incarnation, e.store) = (p.file, p.incarnation, p.store) AND now() - e.expires_at > '0';

-- name: reserved
SELECT path FROM unnest($1::int[], $2::text[], $3::bigint[], $4::bigint[]) p (store, path, file, incarnation)
JOIN early_paths USING (file, incarnation, store);

-- name: writers
SELECT store FROM unnest($1::bigint[], $2::bigint[]) suffix (file, incarnation) JOIN replicas USING (file, incarnation);

-- name: claim
WITH new AS (
    SELECT *, md5(path)::uuid AS key
    FROM unnest($1::int[], $2::text[], $3::bigint[]) new (store, path, file)),
won AS (
    INSERT INTO claimed_paths (store, key, file) SELECT store, key, file FROM new
    ON CONFLICT DO NOTHING RETURNING key)
SELECT path FROM new WHERE (key IN (SELECT key FROM won)) IS TRUE;

-- name: reassign
UPDATE claimed_paths c SET file = new.file
FROM unnest($1::int[], $2::text[], $3::bigint[]) new (store, path, file)
WHERE (c.store, c.key) = (new.store, md5(new.path)::uuid);
