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
UPDATE early_paths SET signed = signed OR $4 WHERE (file, incarnation) = ($1, $2) AND store = $3 AND expires_at > catalogue_now()
RETURNING scope, name, expires_at;

-- name: take
WITH taken AS (DELETE FROM early_paths WHERE (scope, name, store) = ($1, $2, $3) RETURNING *)
SELECT file, incarnation FROM taken t
WHERE signed AND expires_at > catalogue_now() AND NOT EXISTS (SELECT FROM dids WHERE id = t.file) ORDER BY expires_at DESC LIMIT $4;
