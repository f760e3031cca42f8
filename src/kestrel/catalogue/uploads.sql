-- name: known
SELECT id, scope, name, kind FROM unnest($1::text[], $2::text[]) wanted (scope, name) JOIN dids USING (scope, name)
WHERE state <> 'abandoned';

-- name: register
INSERT INTO dids (scope, name, bytes, adler32, owner, md5, guid, kind, state)
SELECT *, 'file', 'provisional'
FROM unnest($1::text[], $2::text[], $3::bigint[], $4::bigint[], $5::int[], $6::bytea[], $7::uuid[])
ON CONFLICT (scope, name) WHERE state <> 'abandoned' DO NOTHING
RETURNING id, scope, name, bytes, adler32, owner, statement_timestamp() AS seen_at;
