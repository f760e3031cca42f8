-- name: datasets
SELECT p.rule, p.dataset, d.scope, d.name,
    EXISTS (SELECT FROM above(ARRAY[p.dataset]) WHERE ancestor = (SELECT did FROM rules WHERE id = p.rule))
FROM unnest($1::bigint[], $2::bigint[]) p (rule, dataset) CROSS JOIN did(p.dataset) d;

-- name: totals
SELECT dataset, files, bytes FROM unnest($1::bigint[]) dataset,
    LATERAL (SELECT coalesce(sum(files), 0)::bigint AS files, coalesce(sum(bytes), 0)::bigint AS bytes FROM counters
             WHERE kind = 'content' AND subject = dataset) total;

-- name: note_thinned
-- Each deletion puts the look off, so a folder is listed once for a whole run of them.
INSERT INTO thinned_folders (store, path, due)
SELECT DISTINCT store, path, catalogue_now() + interval '5s' FROM unnest($1::int[], $2::text[]) new (store, path) ORDER BY 1, 2
ON CONFLICT (store, path) DO UPDATE SET since = excluded.since, due = excluded.due;

-- name: take_thinned
-- Each is put off at once, so a look that fails or is cut short comes again.
UPDATE thinned_folders SET due = catalogue_now() + least(catalogue_now() - since, '1d')
WHERE (store, path) IN (
    SELECT store, path FROM thinned_folders WHERE due <= catalogue_now() ORDER BY due LIMIT $1 FOR UPDATE SKIP LOCKED)
RETURNING store, path, since, catalogue_now();

-- name: forget_thinned
DELETE FROM thinned_folders WHERE (store, path) IN (
    SELECT store, path FROM unnest($1::int[], $2::text[], $3::timestamptz[]) seen (store, path, since)
    JOIN thinned_folders f USING (store, path, since) FOR UPDATE OF f SKIP LOCKED);
