-- name: bind
UPDATE identities SET authority = $2 WHERE id = $1 AND (authority IS NULL OR authority <> $2 AND $3);

-- name: authority
SELECT authority FROM identities WHERE id = $1;

-- name: note
INSERT INTO certificate_links SELECT $1, unnest($2::text[]) ON CONFLICT DO NOTHING;

-- name: links
SELECT DISTINCT link FROM certificate_links;

-- name: begin_revoking
UPDATE access_version SET version = gen_random_uuid();

-- name: revoke
WITH gone AS (DELETE FROM certificate_links WHERE link = ANY($1::text[]) RETURNING identity)
SELECT revoke_people(ARRAY(SELECT DISTINCT identity FROM gone));
