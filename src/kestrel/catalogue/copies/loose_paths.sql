-- name: watch
INSERT INTO loose_paths AS old (store, path, due, until)
SELECT store, path, min(due), max(until)
FROM unnest($1::int[], $2::text[], $3::timestamptz[], $4::timestamptz[]) new (store, path, due, until)
GROUP BY store, path ORDER BY store, path
ON CONFLICT (store, path) DO UPDATE SET due = least(old.due, excluded.due), until = greatest(old.until, excluded.until);

-- name: spare
DELETE FROM loose_paths l USING unnest($1::int[], $2::text[]) kept (store, path) WHERE (l.store, l.path) = (kept.store, kept.path);

-- name: take
-- Each is put off at once, by more the longer it has been watched, so a look that fails or is cut short comes again.
UPDATE loose_paths SET due = least(
    catalogue_now() + greatest(least(catalogue_now() - since, '1h'), '5s', (catalogue_now() - since) / 4),
    CASE WHEN until > catalogue_now() THEN until END)
WHERE (store, path) IN (
    SELECT store, path FROM loose_paths WHERE due <= catalogue_now() ORDER BY due LIMIT $1 FOR UPDATE SKIP LOCKED)
RETURNING store, path, catalogue_now();

-- name: end
DELETE FROM loose_paths WHERE (store, path) IN (
    SELECT store, path FROM unnest($1::int[], $2::text[], $3::timestamptz[]) empty (store, path, seen_at)
    JOIN loose_paths l USING (store, path) WHERE until - seen_at <= '0' FOR UPDATE OF l SKIP LOCKED);
