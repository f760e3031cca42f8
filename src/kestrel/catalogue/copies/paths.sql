-- name: claimants
SELECT file FROM (SELECT array_agg(md5(path)::uuid) AS keys FROM unnest($2::text[]) path) asked, claims_on(keys)
WHERE store = $1 AND file IS NOT NULL;

-- name: reserved
SELECT p.path FROM unnest($1::int[], $2::text[], $3::bigint[], $4::bigint[]) p (store, path, file, incarnation)
JOIN early_paths USING (file, incarnation, store) WHERE catalogue_now() - expires_at < '0';

-- name: writers
SELECT p.path, store, p.file FROM unnest($1::text[], $2::bigint[], $3::bigint[]) p (path, file, incarnation)
JOIN replicas_of(p.file) r ON r.incarnation = p.incarnation;

-- name: claim
-- The paths that were won, and then their contents.
WITH new AS (
    SELECT *, md5(path)::uuid AS key
    FROM unnest($1::int[], $2::text[], $3::bigint[]) new (store, path, file)),
won AS (
    INSERT INTO claimed_paths (store, key, file, bytes, adler32, own_suffix)
    SELECT store, key, file, f.bytes, f.adler32, suffix_if_own(path, f.name) FROM new LEFT JOIN did(new.file) f ON true
    WHERE (key, store) NOT IN (SELECT key, store FROM packed_claims_on(ARRAY(SELECT key FROM new)))
    ON CONFLICT DO NOTHING RETURNING key, bytes, adler32)
SELECT path, NULL::bigint, NULL::bigint FROM new WHERE (key IN (SELECT key FROM won)) IS TRUE
UNION ALL SELECT NULL, bytes, adler32 FROM won WHERE bytes IS NOT NULL AND adler32 IS NOT NULL;

-- name: alike
SELECT files_at_like_paths(path) FROM unnest($1::text[]) WITH ORDINALITY wanted (path, place) ORDER BY place;

-- name: just_deleted
SELECT path FROM unnest($1::int[], $2::text[], $3::bigint[], $4::interval[], $5::bool[])
    p (store, path, file, lately, signed)
WHERE signed AND EXISTS (SELECT FROM loose_paths l WHERE (l.store, l.path) = (p.store, p.path)) OR EXISTS (
    SELECT FROM events_of(p.file) e WHERE e.store = p.store AND kind = 'replica.deleted' AND at > catalogue_now() - lately);
