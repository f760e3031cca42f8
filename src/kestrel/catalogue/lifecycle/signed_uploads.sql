-- name: note
INSERT INTO signed_uploads (file, incarnation, store, did, deadline, account, datasets, expires_at, unlisted, writer, final, server)
VALUES ($1, $2, $3, $4, $5, $6, $7, catalogue_now() + $8::interval, $9, $10, $11, $12) ON CONFLICT DO NOTHING RETURNING true;

-- name: note_outcome
UPDATE signed_uploads s SET outcome = new.outcome
FROM unnest($1::bigint[], $2::bigint[], $3::text[]) new (file, incarnation, outcome)
WHERE (s.file, s.incarnation) = (new.file, new.incarnation) AND s.file = ANY($1);

-- name: note_answered
UPDATE signed_uploads s SET answered = true FROM unnest($1::bigint[], $2::bigint[]) new (file, incarnation)
WHERE (s.file, s.incarnation) = (new.file, new.incarnation) AND s.file = ANY($1);

-- name: unchecked
SELECT final, server FROM signed_uploads WHERE (file, incarnation) = ($1, $2) AND outcome IS NULL AND final IS NOT NULL;

-- name: unclaimed
SELECT store FROM signed_uploads WHERE file = $1 AND account = $2 AND NOT answered AND deadline > catalogue_now()
UNION SELECT e.store FROM did($1) d, LATERAL (SELECT * FROM early_paths WHERE (scope, name) = (d.scope, d.name) OFFSET 0) e
WHERE e.account = $2 AND catalogue_now() - e.expires_at < '0' AND e.path IS NULL AND NOT e.equal;

-- name: forget_expired
DELETE FROM signed_uploads WHERE (file, incarnation) IN (
    SELECT file, incarnation FROM signed_uploads WHERE expires_at < catalogue_now() ORDER BY expires_at LIMIT 10
    FOR UPDATE SKIP LOCKED);

-- name: at
SELECT file, incarnation, account, datasets, expires_at - $3::interval, outcome, answered, deadline > catalogue_now(), writer
FROM signed_uploads WHERE (did, store) = ($1, $2) AND catalogue_now() - expires_at < '0';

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
