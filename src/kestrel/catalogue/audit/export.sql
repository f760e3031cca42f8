-- name: first_file
SELECT min(file) FROM file_states WHERE file >= $1;

-- name: replicas
SELECT r.file, f.bytes, f.adler32, r.state = 'available' AND r.verified_at < $4, f.scope, f.name, r.incarnation, r.path
FROM replicas_at($1) r JOIN dids f ON f.id = r.file
WHERE r.file >= $2 AND r.file < $3 AND f.id >= $2 AND f.id < $3;
