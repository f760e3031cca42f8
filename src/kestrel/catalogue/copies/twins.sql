-- name: same_content
-- Files that have been at the store under a path of the site's, and are listed there. For a path with a suffix of
-- Kestrel's, those that Kestrel wrote with another suffix are left out.
SELECT ARRAY(
    SELECT file FROM (
        SELECT * FROM claimed_paths WHERE d.suffix IS NULL
        UNION ALL SELECT * FROM claimed_paths WHERE d.suffix IS NOT NULL AND own_suffix = ''
        UNION ALL SELECT * FROM claimed_paths WHERE own_suffix = d.suffix AND key <> md5(d.path)::uuid) c
    WHERE c.bytes = d.bytes AND c.adler32 BETWEEN coalesce(d.adler32, 0) AND coalesce(d.adler32, 4294967295)
        AND c.store = d.store AND EXISTS (
            SELECT FROM replicas r WHERE r.file = c.file AND r.store = c.store AND r.state IN ('available', 'archiving'))
    LIMIT d.most)
FROM unnest($1::int[], $2::text[], $3::bigint[], $4::bigint[], $5::text[], $6::int[])
    WITH ORDINALITY d (store, path, bytes, adler32, suffix, most, place)
ORDER BY place;
