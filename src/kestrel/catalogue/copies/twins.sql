-- name: same_content
-- Files that have been at a store of `near` under a path of the site's, and are listed there.
SELECT ARRAY(
    SELECT file FROM claims_like(d.bytes, coalesce(d.adler32, 0), coalesce(d.adler32, 4294967295), d.store, d.path, d.suffix) c
    WHERE c.store = ANY(string_to_array(d.near, ',')::int[]) AND EXISTS (
            SELECT FROM replicas_of(c.file) r WHERE r.store = c.store AND r.state IN ('available', 'archiving'))
    LIMIT d.most)
FROM unnest($1::text[], $2::int[], $3::text[], $4::bigint[], $5::bigint[], $6::text[], $7::int[])
    WITH ORDINALITY d (near, store, path, bytes, adler32, suffix, most, place)
ORDER BY place;

-- name: adopted_at
SELECT id FROM unnest($1::int[]) s (id) WHERE has_adopted(id);

-- name: note_adoptions
UPDATE stores SET adopts = id = ANY($2::int[]) WHERE id = ANY($1::int[]) AND adopts IS NULL;
