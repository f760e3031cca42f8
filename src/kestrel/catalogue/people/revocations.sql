-- name: founded_at
SELECT created_at FROM accounts WHERE name = $1;

-- name: keys
SELECT id, private_pem, signs_from FROM signing_keys;

-- name: store_keys
-- A catalogue that was never migrated lacks the column.
SELECT url, to_jsonb(s) ->> 'keys' FROM stores s WHERE to_jsonb(s) ->> 'keys' IS NOT NULL;

-- name: accounts
SELECT name, status, kind, email FROM accounts;

-- name: admins
SELECT name FROM accounts WHERE admin;

-- name: passwords
SELECT name, password_hash FROM identities WHERE password_hash IS NOT NULL AND id IN (SELECT identity FROM memberships);

-- name: scopes
SELECT s.name, a.name FROM scopes s JOIN accounts a ON a.id = s.account;

-- name: members
SELECT i.name, a.name, to_jsonb(m) @> '{"by_group": true}'
FROM memberships m JOIN identities i ON i.id = m.identity JOIN accounts a ON a.id = m.account;

-- name: shut_out_people
SELECT i.name, a.name FROM own_accounts o JOIN identities i ON i.id = o.identity JOIN accounts a ON a.id = o.account
WHERE o.status <> 'active' AND is_shut_out(o.identity);

-- name: reserved_names
SELECT name, identity FROM reserved_names;

-- name: revocations
-- A catalogue that was never migrated cannot say whether one was lifted.
SELECT identity, at, account, stands, to_jsonb(r) @> '{"lifted": true}' FROM revocations r;

-- name: departures
-- This and the next are the revocations of 0.4 and earlier.
SELECT d.identity, d.at, a.name, NOT EXISTS (
    SELECT FROM memberships m JOIN identities i ON i.id = m.identity WHERE (i.name, m.account) = (d.identity, d.account)), false
FROM departures d JOIN accounts a ON a.id = d.account;

-- name: revoked_people
SELECT identity, at, '', false, false FROM revoked_people;

-- name: leavers
SELECT l.name, a.name FROM leavers l JOIN accounts a ON a.id = l.account;

-- name: settings
SELECT key, value FROM settings;

-- name: stores
SELECT name, (to_jsonb(s) - 'keys' || jsonb_build_object('settling', extract(epoch FROM settling)))::text FROM stores s;

-- name: drop_keys
DELETE FROM signing_keys;

-- name: add_keys
INSERT INTO signing_keys SELECT * FROM unnest($1::text[], $2::text[], $3::timestamptz[]);

-- name: set_store_keys
UPDATE stores s SET keys = n.keys FROM unnest($1::text[], $2::text[]) n (url, keys)
WHERE s.url = n.url AND s.keys <> n.keys RETURNING s.name;

-- name: add_revocations
INSERT INTO revocations AS r
SELECT * FROM unnest($1::text[], $2::timestamptz[], $3::text[], $4::bool[], $5::bool[]) n (identity, at, account, stands, lifted)
WHERE (identity, account) <> ('', '')
ON CONFLICT (identity, account) DO UPDATE SET at = excluded.at, stands = r.stands OR excluded.stands,
    lifted = r.lifted AND excluded.lifted
WHERE excluded.at > r.at;

-- name: add_shut_out
INSERT INTO accounts (name, kind, email, status)
SELECT name, kind, email, 'suspended' FROM unnest($1::text[], $2::text[], $3::text[], $4::text[]) n (name, status, kind, email)
WHERE status <> 'active' AND name NOT IN (SELECT name FROM accounts) RETURNING name;

-- name: reserve
INSERT INTO reserved_names SELECT * FROM unnest($1::text[], $2::text[]) n (name, identity)
WHERE name NOT IN (SELECT name FROM accounts) ON CONFLICT DO NOTHING;

-- name: add_locked
-- The grid file's first password would otherwise be set again.
INSERT INTO identities (name, password_hash) SELECT unnest($1::text[]), $2::text ON CONFLICT DO NOTHING RETURNING name;

-- name: take_scopes
UPDATE scopes s SET account = root.id FROM unnest($1::text[], $2::text[]) n (name, owner), accounts root, accounts former
WHERE s.name = n.name AND root.name = $3 AND former.id = s.account AND former.name NOT IN (n.owner, $3) RETURNING s.name, n.owner;

-- name: note_leavers
INSERT INTO leavers SELECT n.name, a.id FROM unnest($1::text[], $2::text[]) n (name, account)
JOIN accounts a ON a.name = n.account ON CONFLICT DO NOTHING;

-- name: note_put_out
-- The backup may lack their membership, and a group would then give them another account. It revokes no sign-in.
INSERT INTO revocations SELECT identity, 'epoch', account, true, true FROM unnest($1::text[], $2::text[]) n (identity, account)
WHERE identity LIKE 'SUB=%' ON CONFLICT (identity, account) DO UPDATE SET stands = true;

-- name: clear_members
-- No removal stands against someone who is left a member.
UPDATE revocations r SET stands = false FROM memberships m JOIN identities i ON i.id = m.identity JOIN accounts a ON a.id = m.account
WHERE r.stands AND (r.identity, r.account) = (i.name, a.name);

-- name: drop_shut_out
-- The backup may lack the membership that shuts them out of their other accounts.
DELETE FROM memberships m USING identities i, accounts a
WHERE i.id = m.identity AND a.id = m.account AND i.name = ANY($1::text[]) AND NOT is_shut_out(i.id) RETURNING i.name, a.name;

-- name: shut_out
UPDATE accounts a SET status = 'suspended' FROM unnest($1::text[], $2::text[]) n (name, status)
WHERE a.name = n.name AND a.status = 'active' AND n.status <> 'active' RETURNING a.name;

-- name: demote
UPDATE accounts SET admin = false WHERE admin AND name <> ALL($1::text[] || $2::text) RETURNING name;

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
    AND (name, password_hash) NOT IN (SELECT * FROM unnest($1::text[], $2::text[]))
RETURNING name;

-- name: has_table
SELECT to_regclass($1::text) IS NOT NULL;

-- name: registrars
SELECT a.name, r.scope, s.name, ARRAY(SELECT jsonb_array_elements_text(nullif(to_jsonb(r) -> 'under', 'null')))
FROM registrars r JOIN accounts a ON a.id = r.account JOIN stores s ON s.id = r.store;

-- name: narrow_grant
MERGE INTO registrars r USING (SELECT a.id, s.id FROM accounts a, stores s WHERE (a.name, s.name) = ($1, $3)) n (account, store)
ON (r.account, r.store, r.scope) = (n.account, n.store, $2)
WHEN MATCHED AND cardinality($4::text[]) = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET under = $4;

-- name: webhooks
SELECT id, url, secret FROM webhooks;

-- name: drop_webhooks
-- The others get their newer secrets, since an older one may have leaked.
WITH newer AS (SELECT * FROM unnest($1::text[], $2::text[], $3::text[]) n (id, url, secret)),
kept AS (UPDATE webhooks w SET secret = n.secret FROM newer n WHERE (w.id, w.url) = (n.id, n.url))
DELETE FROM webhooks WHERE (id, url) NOT IN (SELECT id, url FROM newer) RETURNING id;
