-- name: reserve
INSERT INTO early_paths (scope, name, store, file, incarnation, expires_at)
SELECT $1, $2, $3, coalesce(
    (SELECT file FROM early_paths e WHERE (scope, name) = ($1, $2) AND NOT EXISTS (SELECT FROM dids WHERE id = e.file)
     LIMIT 1),
    nextval('dids_id_seq')), $4, catalogue_now() + $5::interval
RETURNING file;

-- name: forget_expired
DELETE FROM early_paths WHERE (file, incarnation) IN (
    SELECT file, incarnation FROM early_paths WHERE expires_at < catalogue_now() ORDER BY expires_at LIMIT 10
    FOR UPDATE SKIP LOCKED);

-- name: find
UPDATE early_paths SET signed = signed OR $4, server = coalesce(nullif(server, ''), $5),
    account = CASE WHEN $4 THEN $6 ELSE account END, due = coalesce(due, CASE WHEN $4 THEN catalogue_now() + '10s' END)
WHERE (file, incarnation) = ($1, $2) AND store = $3 AND expires_at > catalogue_now()
RETURNING scope, name, expires_at, server;

-- name: take
WITH taken AS (DELETE FROM early_paths WHERE (scope, name, store) = ($1, $2, $3) RETURNING *)
SELECT file, incarnation, server FROM taken t
WHERE signed AND expires_at > catalogue_now() AND NOT EXISTS (SELECT FROM dids WHERE id = t.file) ORDER BY expires_at DESC LIMIT $4;

-- name: take_due
-- Each is put off at once, by a quarter of its age. Most are registered before their first look.
UPDATE early_paths SET due = catalogue_now() + least(greatest((catalogue_now() - expires_at + $2::interval) / 4, '10s'), '10min')
WHERE (file, incarnation) IN (
    SELECT file, incarnation FROM early_paths WHERE due <= catalogue_now() AND expires_at > catalogue_now()
    ORDER BY due LIMIT $1 FOR UPDATE SKIP LOCKED)
RETURNING scope, name, file, incarnation, store, account, server;

-- name: note_sizes
UPDATE early_paths e SET bytes = new.bytes FROM unnest($1::bigint[], $2::bigint[], $3::bigint[]) new (file, incarnation, bytes)
WHERE (e.file, e.incarnation) = (new.file, new.incarnation);

-- name: written
-- The tries at one file count once, as those of any upload do.
SELECT account, store, sum(bytes)::bigint FROM (
    SELECT account, store, max(bytes) AS bytes FROM early_paths
    WHERE account = ANY($1::int[]) AND bytes > 0 AND expires_at > catalogue_now() GROUP BY account, store, scope, name) files
GROUP BY account, store;

-- name: of_writer
SELECT file, incarnation FROM early_paths WHERE (scope, name, store) = ($1, $2, $3) AND account = $4;

-- name: give_up
DELETE FROM early_paths WHERE (scope, name, store) = ($1, $2, $3) AND account = $4 RETURNING file, incarnation;

-- name: of_new_name
SELECT scope, name, file, incarnation, store, account, server FROM early_paths e
WHERE (scope, name, store) = ($1, $2, $3) AND signed AND expires_at > catalogue_now()
    AND NOT EXISTS (SELECT FROM dids WHERE id = e.file)
    AND NOT EXISTS (SELECT FROM dids WHERE (scope, name) = ($1, $2) AND state <> 'abandoned')
ORDER BY expires_at DESC, incarnation LIMIT $4;
