-- name: replicas
SELECT r.file, f.bytes, f.adler32, r.state = 'available' AND r.verified_at < $4, f.scope, f.name, r.incarnation, r.path,
    CASE WHEN r.path IS NULL OR r.path LIKE '%' || to_hex(r.incarnation) THEN date_part('epoch', r.verified_at) END
FROM replicas_at($1, $2, $3) r CROSS JOIN did(r.file) f;
