-- name: founded_at
SELECT created_at FROM accounts WHERE name = $1;

-- name: keys
SELECT id, private_pem, signs_from FROM signing_keys;

-- name: store_keys
-- A catalogue that was never migrated lacks the column.
SELECT url, to_jsonb(s) ->> 'keys' FROM stores s WHERE to_jsonb(s) ->> 'keys' IS NOT NULL;

-- name: accounts
SELECT name, status, admin, kind FROM accounts;

-- name: members
SELECT i.name, a.name, i.password_hash, to_jsonb(m) @> '{"by_group": true}'
FROM memberships m JOIN identities i ON i.id = m.identity JOIN accounts a ON a.id = m.account;

-- name: leavers
SELECT l.name, a.name FROM leavers l JOIN accounts a ON a.id = l.account;

-- name: settings
SELECT key, value FROM settings;

-- name: drop_keys
DELETE FROM signing_keys;

-- name: add_keys
INSERT INTO signing_keys SELECT * FROM unnest($1::text[], $2::text[], $3::timestamptz[]);

-- name: set_store_keys
UPDATE stores s SET keys = n.keys FROM unnest($1::text[], $2::text[]) n (url, keys)
WHERE s.url = n.url AND s.keys <> n.keys RETURNING s.name;

-- name: add_shut_out
INSERT INTO accounts (name, kind, status)
SELECT name, kind, 'suspended' FROM unnest($1::text[], $2::text[], $3::bool[], $4::text[]) n (name, status, admin, kind)
WHERE status <> 'active' AND name NOT IN (SELECT name FROM accounts) RETURNING name;

-- name: add_locked
-- The grid file's first password would otherwise be set again.
INSERT INTO identities (name, password_hash)
SELECT DISTINCT name, $3::text FROM unnest($1::text[], $2::text[]) n (name, hash) WHERE hash IS NOT NULL
ON CONFLICT DO NOTHING RETURNING name;

-- name: note_leavers
INSERT INTO leavers SELECT n.name, a.id FROM unnest($1::text[], $2::text[]) n (name, account)
JOIN accounts a ON a.name = n.account ON CONFLICT DO NOTHING;

-- name: note_put_out
-- The backup may lack the membership that shuts them out, and a group would then give them a new account.
INSERT INTO revocations SELECT n.identity, wall_clock(), a.id, true FROM unnest($1::text[], $2::text[]) n (identity, account)
JOIN accounts a ON a.name = n.account WHERE n.identity LIKE 'SUB=%' ON CONFLICT DO NOTHING;

-- name: shut_out
UPDATE accounts a SET status = 'suspended' FROM unnest($1::text[], $2::text[], $3::bool[], $4::text[]) n (name, status, admin, kind)
WHERE a.name = n.name AND a.status = 'active' AND n.status <> 'active' RETURNING a.name;

-- name: demote
UPDATE accounts a SET admin = false FROM unnest($1::text[], $2::text[], $3::bool[], $4::text[]) n (name, status, admin, kind)
WHERE a.name = n.name AND a.admin AND NOT n.admin RETURNING a.name;

-- name: drop_members
DELETE FROM memberships m USING identities i, accounts a
WHERE i.id = m.identity AND a.id = m.account AND (i.name, a.name) <> ($3, $3)
    AND (i.name, a.name) NOT IN (SELECT * FROM unnest($1::text[], $2::text[])) RETURNING i.name, a.name;

-- name: tie_to_groups
UPDATE memberships m SET by_group = true
FROM unnest($1::text[], $2::text[]) n (identity, account), identities i, accounts a
WHERE (i.name, a.name) = (n.identity, n.account) AND (m.identity, m.account) = (i.id, a.id) AND NOT m.by_group;

-- name: lock
-- Someone who has left every account is locked too, or joining one again would revive their old password.
UPDATE identities SET password_hash = $3 WHERE name <> $4 AND password_hash IS NOT NULL
    AND (name, password_hash) NOT IN (SELECT name, coalesce(hash, '') FROM unnest($1::text[], $2::text[]) n (name, hash))
RETURNING name;

-- name: has_table
SELECT to_regclass($1::text) IS NOT NULL;

-- name: registrars
SELECT a.name, r.scope, s.name FROM registrars r JOIN accounts a ON a.id = r.account JOIN stores s ON s.id = r.store;

-- name: drop_registrars
DELETE FROM registrars r USING accounts a, stores s WHERE a.id = r.account AND s.id = r.store
    AND (a.name, r.scope, s.name) NOT IN (SELECT * FROM unnest($1::text[], $2::text[], $3::text[]))
RETURNING a.name, r.scope, s.name;

-- name: webhooks
SELECT id, url, secret FROM webhooks;

-- name: drop_webhooks
-- The others get their newer secrets, since an older one may have leaked.
WITH newer AS (SELECT * FROM unnest($1::text[], $2::text[], $3::text[]) n (id, url, secret)),
kept AS (UPDATE webhooks w SET secret = n.secret FROM newer n WHERE (w.id, w.url) = (n.id, n.url))
DELETE FROM webhooks WHERE (id, url) NOT IN (SELECT id, url FROM newer) RETURNING id;
