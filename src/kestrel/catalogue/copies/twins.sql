-- name: same_content
-- Files that have been at the store under a path of the site's, and are listed there.
SELECT ARRAY(
    SELECT file FROM claimed_paths c
    WHERE c.bytes = d.bytes AND c.adler32 BETWEEN coalesce(d.adler32, 0) AND coalesce(d.adler32, 4294967295)
        AND c.store = d.store AND EXISTS (
            SELECT FROM replicas r WHERE r.file = c.file AND r.store = c.store AND r.state IN ('available', 'archiving'))
    LIMIT d.most)
FROM unnest($1::int[], $2::text[], $3::bigint[], $4::bigint[], $5::int[])
    WITH ORDINALITY d (store, path, bytes, adler32, most, place)
ORDER BY place;
