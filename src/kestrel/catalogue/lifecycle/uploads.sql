-- name: known
SELECT d.scope, d.name, id, kind::text, md5, owner, guid
FROM unnest($1::text[], $2::text[]) wanted (scope, name), did_named(wanted.scope, wanted.name) d;

-- name: register
INSERT INTO dids (scope, name, bytes, adler32, owner, md5, guid, kind, state)
SELECT scope, name, bytes, adler32, owner, md5, guid, 'file', 'provisional'
FROM unnest($1::text[], $2::text[], $3::bigint[], $4::bigint[], $5::int[], $6::bytea[], $7::uuid[])
    new (scope, name, bytes, adler32, owner, md5, guid)
WHERE (SELECT id FROM pack_for(new.scope, new.name)) IS NULL
ON CONFLICT (scope, name) WHERE state <> 'abandoned' DO NOTHING
RETURNING id, scope, name, bytes, adler32, owner, (SELECT catalogue_clock()) AS seen_at;

-- name: md5s
SELECT id, md5 FROM dids_of($1::bigint[]);

-- name: with_replica
SELECT file FROM replicas_of_all($1::bigint[]) WHERE state = $2;

-- name: shut
SELECT EXISTS (SELECT FROM collections WHERE id = ANY($1::bigint[]) AND (monotonic OR NOT open));

-- name: was_listed
SELECT EXISTS (SELECT FROM events_of($1) WHERE store = $2 AND at >= $3 AND kind = ANY($4::text[]));
