-- name: same_content
-- Files that have been at a store of `near` under a path of the site's, and are listed there. For a path with a suffix of
-- Kestrel's, those that Kestrel wrote with another suffix are left out.
SELECT ARRAY(
    SELECT file FROM (
        SELECT * FROM claimed_paths WHERE d.suffix IS NULL
        UNION ALL SELECT * FROM claimed_paths WHERE d.suffix IS NOT NULL AND own_suffix = ''
        UNION ALL SELECT * FROM claimed_paths WHERE own_suffix = d.suffix AND (key, store) <> (md5(d.path)::uuid, d.store)) c
    WHERE c.bytes = d.bytes AND c.adler32 BETWEEN coalesce(d.adler32, 0) AND coalesce(d.adler32, 4294967295)
        AND c.store = ANY(string_to_array(d.near, ',')::int[]) AND EXISTS (
            SELECT FROM replicas_of(c.file) r WHERE r.store = c.store AND r.state IN ('available', 'archiving'))
    LIMIT d.most)
FROM unnest($1::text[], $2::int[], $3::text[], $4::bigint[], $5::bigint[], $6::text[], $7::int[])
    WITH ORDINALITY d (near, store, path, bytes, adler32, suffix, most, place)
ORDER BY place;

-- name: adopted_at
SELECT id FROM unnest($1::int[]) s (id),
LATERAL (SELECT FROM claimed_paths WHERE store = s.id AND store > 0 AND file IS NOT NULL LIMIT 1) one;

-- name: note_adoptions
UPDATE stores SET adopts = id = ANY($2::int[]) WHERE id = ANY($1::int[]) AND adopts IS NULL;
