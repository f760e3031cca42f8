-- name: add
-- An earlier try's request may have been decided since this one looked.
INSERT INTO rule_requests (uuid, did, account, clauses, asked)
SELECT $1::uuid, $2::bigint, $3::int, md5($4::text)::uuid, $5::text::jsonb WHERE NOT EXISTS (SELECT FROM stated_rules WHERE uuid = $1)
ON CONFLICT DO NOTHING RETURNING true;

-- name: earlier
SELECT uuid, did, account, asked::text FROM rule_requests WHERE uuid = $1
UNION ALL
SELECT uuid, did, account, asked::text FROM rule_requests WHERE (did, account, clauses) = ($2, $3, md5($4::text)::uuid);

-- name: count
-- Those on data that has gone are dropped.
WITH gone AS (DELETE FROM rule_requests r WHERE account = $1 AND NOT EXISTS (SELECT FROM live_did(r.did)) RETURNING 1)
SELECT (SELECT count(*) FROM rule_requests WHERE account = $1) - (SELECT count(*) FROM gone);

-- name: with_ids
SELECT r.uuid, r.did, d.scope, d.name, upper(d.kind::text), r.account, a.name, a.status = 'active', asked_at, asked::text
FROM rule_requests r CROSS JOIN live_did(r.did) d JOIN accounts a ON a.id = r.account
WHERE r.uuid = ANY($1::uuid[]) ORDER BY asked_at, r.uuid;

-- name: on_did
SELECT uuid FROM rule_requests WHERE did = $1;

-- name: of_account
SELECT uuid FROM rule_requests WHERE account = $1;

-- name: all
SELECT uuid FROM rule_requests ORDER BY uuid;

-- name: note_ended
INSERT INTO stated_rules VALUES ($1, $2, $3, catalogue_now()) ON CONFLICT DO NOTHING;

-- name: take
DELETE FROM rule_requests WHERE uuid = $1 RETURNING true;
