-- name: add
INSERT INTO probes (file, store, reason, dump) SELECT *, $3::text, $4::bigint FROM unnest($1::bigint[], $2::int[])
ON CONFLICT (store, file) DO UPDATE SET reason = excluded.reason, dump = excluded.dump;

-- name: dismiss
DELETE FROM probes s USING unnest($1::bigint[], $2::int[]) old (file, store)
WHERE (s.store, s.file) = (old.store, old.file);
