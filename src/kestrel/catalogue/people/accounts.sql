-- name: named
SELECT * FROM accounts WHERE name = ANY($1::text[]);

-- name: all
SELECT * FROM accounts WHERE status <> 'deleted' ORDER BY name;

-- name: names
SELECT id, name FROM accounts WHERE id = ANY($1::int[]);

-- name: add
INSERT INTO accounts (name, kind, status, admin, email, share)
SELECT * FROM unnest($1::text[], $2::text[], $3::text[], $4::bool[], $5::text[], $6::real[])
ON CONFLICT (name) DO NOTHING RETURNING name;

-- name: save
UPDATE accounts a SET kind = n.kind, status = n.status, admin = n.admin, email = n.email, share = n.share
FROM unnest($1::text[], $2::text[], $3::text[], $4::bool[], $5::text[], $6::real[])
    n (name, kind, status, admin, email, share)
WHERE a.name = n.name;

-- name: hold
-- This mode excludes itself, and no INSERT.
LOCK accounts IN SHARE UPDATE EXCLUSIVE MODE;

-- name: hold_names
LOCK accounts IN SHARE ROW EXCLUSIVE MODE;

-- name: labels
SELECT key, value FROM account_labels WHERE account = $1;

-- name: set_label
INSERT INTO account_labels VALUES ($1, $2, $3) ON CONFLICT (account, key) DO UPDATE SET value = excluded.value;

-- name: remove_label
DELETE FROM account_labels WHERE account = $1 AND key = $2;
