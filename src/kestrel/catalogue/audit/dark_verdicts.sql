-- name: originals
-- An unknown checksum matches any.
SELECT d.path, f.*
FROM unnest($1::text[], $2::bigint[], $3::bigint[], $4::bigint[], $5::text[], $6::text[], $7::text[])
    d (path, bytes, adler32, id, scope, name, basename),
LATERAL (SELECT files_at_like_paths(d.path) AS files OFFSET 0) registered,
LATERAL (
    SELECT f.id, f.name, NOT EXISTS (SELECT FROM replicas_of(f.id) WHERE state = 'available') AS lost,
        ARRAY[f.id IS NOT DISTINCT FROM d.id, f.id = ANY(registered.files) IS TRUE, f.name IN (d.name, d.basename)] AS signs
    FROM (SELECT d.id || registered.files || ARRAY(
            SELECT id FROM unnest(ARRAY[d.name, d.basename]) own (name), did_named(d.scope, own.name)
            UNION ALL (
                SELECT l.file FROM losses l WHERE l.outcome <= 'lost' AND l.bytes = d.bytes
                    AND l.adler32 BETWEEN coalesce(d.adler32, 0) AND coalesce(d.adler32, 4294967295)
                    AND NOT EXISTS (SELECT FROM replicas_of(l.file) WHERE state = 'available')
                LIMIT 10)
            UNION ALL (
                SELECT w.file FROM write_offs w WHERE w.bytes = d.bytes
                    AND w.adler32 BETWEEN coalesce(d.adler32, 0) AND coalesce(d.adler32, 4294967295)
                LIMIT 10)) AS ids OFFSET 0) candidates, dids_of(ids) f
        WHERE f.state::text = 'registered' AND f.bytes = d.bytes AND f.adler32 = coalesce(d.adler32, f.adler32)
    ORDER BY lost DESC, signs DESC LIMIT 1) f;

-- name: scopes_among
SELECT name FROM scopes WHERE name = ANY($1::text[]);
