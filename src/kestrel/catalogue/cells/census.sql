-- name: files
SELECT count_of_files($1);

-- name: estimated_files
SELECT reltuples::bigint FROM pg_class WHERE oid = 'dids_owner'::regclass;

-- name: size
SELECT pg_database_size(current_database());
