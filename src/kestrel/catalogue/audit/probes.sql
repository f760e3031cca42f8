-- name: add
INSERT INTO probes (file, store, reason, dump) SELECT *, $3::text, $4::bigint FROM unnest($1::bigint[], $2::int[])
ON CONFLICT (store, file) DO UPDATE SET reason = excluded.reason, dump = excluded.dump;

-- name: waiting
SELECT file, store FROM unnest($1::bigint[], $2::int[]) asked (file, store)
WHERE (SELECT reason FROM probes p WHERE (p.store, p.file) = (asked.store, asked.file)) = $3::text;

-- name: dismiss
-- The table is mostly empty when this is planned. The arrays keep that plan from reading all of it in a burst.
DELETE FROM probes s USING unnest($1::bigint[], $2::int[]) old (file, store)
WHERE (s.store, s.file) = (old.store, old.file) AND s.store = ANY($2) AND s.file = ANY($1);
