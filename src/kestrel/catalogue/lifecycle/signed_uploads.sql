-- name: note
INSERT INTO signed_uploads VALUES ($1, $2, $3, $4, $5, catalogue_now() + $6::interval, $7) ON CONFLICT DO NOTHING;

-- name: forget_expired
DELETE FROM signed_uploads WHERE (file, incarnation) IN (
    SELECT file, incarnation FROM signed_uploads WHERE expires_at < catalogue_now() ORDER BY expires_at LIMIT 10
    FOR UPDATE SKIP LOCKED);

-- name: at
SELECT incarnation, account, datasets, expires_at - $3::interval FROM signed_uploads
WHERE file = $1 AND store = $2 AND catalogue_now() - expires_at < '0';

-- name: latest
SELECT datasets, unlisted FROM signed_uploads WHERE file = $1 AND account = $2 AND catalogue_now() - expires_at < '0'
ORDER BY expires_at + '0' DESC LIMIT 1;

-- name: has_rule
SELECT EXISTS (SELECT FROM rules WHERE did = $1 AND NOT ended);

-- name: note_listing
WITH forgotten AS (
    DELETE FROM scope_listings WHERE client IN (
        SELECT client FROM scope_listings WHERE until < catalogue_now() AND client <> $1 LIMIT 10 FOR UPDATE SKIP LOCKED))
INSERT INTO scope_listings VALUES ($1, catalogue_now() + $2::interval) ON CONFLICT (client) DO UPDATE SET until = excluded.until;

-- name: has_listed
SELECT EXISTS (SELECT FROM scope_listings WHERE client = $1 AND until > catalogue_now());
