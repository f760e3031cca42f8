-- name: files
SELECT count(*) FROM (SELECT FROM dids WHERE kind = 'file' AND state = 'registered' ORDER BY owner, id LIMIT $1) some_;

-- name: estimated_files
SELECT reltuples::bigint FROM pg_class WHERE oid = 'dids_owner'::regclass;

-- name: size
SELECT pg_database_size(current_database());
