-- name: replicas
SELECT r.file, r.bytes, r.adler32, r.state = 'available' AND r.verified_at < $4, r.scope, r.name, r.incarnation, r.path,
    CASE WHEN r.path IS NULL OR r.path LIKE '%' || to_hex(r.incarnation) || CASE WHEN r.incarnation < 0 THEN '-%' ELSE '' END
        THEN date_part('epoch', r.verified_at) END
FROM listed_at($1, $2, $3) r;
