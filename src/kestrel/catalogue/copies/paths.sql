-- name: claimants
SELECT file FROM claimed_paths
WHERE store = $1 AND key = ANY(ARRAY(SELECT md5(unnest($2::text[]))::uuid)) AND file IS NOT NULL;

-- name: reserved
SELECT p.path FROM unnest($1::int[], $2::text[], $3::bigint[], $4::bigint[]) p (store, path, file, incarnation)
JOIN early_paths USING (file, incarnation, store) WHERE catalogue_now() - expires_at < '0';

-- name: writers
SELECT p.path, store, p.file FROM unnest($1::text[], $2::bigint[], $3::bigint[]) p (path, file, incarnation)
JOIN replicas_of(p.file) r ON r.incarnation = p.incarnation;

-- name: claim
WITH new AS (
    SELECT *, md5(path)::uuid AS key
    FROM unnest($1::int[], $2::text[], $3::bigint[]) new (store, path, file)),
won AS (
    INSERT INTO claimed_paths (store, key, file, bytes, adler32, own_suffix)
    SELECT store, key, file, f.bytes, f.adler32, suffix_if_own(path, f.name) FROM new LEFT JOIN did(new.file) f ON true
    ON CONFLICT DO NOTHING RETURNING key)
SELECT path FROM new WHERE (key IN (SELECT key FROM won)) IS TRUE;

-- name: alike
SELECT files_at_like_paths(path) FROM unnest($1::text[]) WITH ORDINALITY wanted (path, place) ORDER BY place;

-- name: just_deleted
SELECT path FROM unnest($1::int[], $2::text[], $3::bigint[], $4::interval[], $5::bool[])
    p (store, path, file, lately, signed)
WHERE signed AND EXISTS (SELECT FROM loose_paths l WHERE (l.store, l.path) = (p.store, p.path)) OR EXISTS (
    SELECT FROM events_of(p.file) e WHERE e.store = p.store AND kind = 'replica.deleted' AND at > catalogue_now() - lately);
