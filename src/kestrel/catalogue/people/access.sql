-- name: version
SELECT version FROM access_version;

-- name: callers
SELECT t.digest, extract(epoch FROM t.expires_at - now())::float8, a.id, a.name, a.admin, coalesce(i.name, a.name)
FROM tokens t JOIN accounts a ON a.id = t.account LEFT JOIN identities i ON i.id = t.identity
WHERE t.digest = ANY($1::bytea[]) AND t.expires_at > now() AND a.status = 'active';

-- name: login
SELECT i.id, i.password_hash, a.id, a.name, a.admin, i.name
FROM identities i JOIN memberships m ON m.identity = i.id JOIN accounts a ON a.id = m.account
WHERE i.name = $1 AND a.name = coalesce($2, a.name) AND a.status = 'active'
ORDER BY m.preferred DESC, a.name = i.name DESC, a.id LIMIT 1;

-- name: issue
-- The locks make a change of password or membership wait, so that it revokes this token too.
INSERT INTO tokens SELECT $1, m.account, m.identity, now() + $5
FROM memberships m JOIN identities i ON i.id = m.identity
WHERE m.identity = $2 AND m.account = $3 AND i.password_hash = $4 FOR SHARE RETURNING expires_at;

-- name: mint
INSERT INTO tokens SELECT digest, account, NULL, now() + $3 FROM unnest($1::bytea[], $2::int[]) t (digest, account)
RETURNING expires_at;

-- name: forget_expired
DELETE FROM tokens WHERE digest = ANY(ARRAY(
    SELECT digest FROM tokens WHERE expires_at < now() ORDER BY expires_at LIMIT 100 FOR UPDATE SKIP LOCKED));

-- name: revoke
DELETE FROM tokens WHERE digest = $1;

-- name: revoke_all
DELETE FROM tokens;

-- name: revoke_identity
DELETE FROM tokens WHERE identity = $1;

-- name: add_identities
INSERT INTO identities (name) SELECT unnest($1::text[]) ON CONFLICT DO NOTHING;

-- name: without_password
SELECT name FROM identities WHERE name = ANY($1::text[]) AND password_hash IS NULL;

-- name: set_passwords
UPDATE identities i SET password_hash = n.hash FROM unnest($1::text[], $2::text[]) n (name, hash)
WHERE i.name = n.name RETURNING i.id;

-- name: add_memberships
WITH added AS (
    INSERT INTO memberships SELECT i.id, n.account, n.preferred
    FROM unnest($1::text[], $2::int[], $3::bool[]) n (name, account, preferred) JOIN identities i ON i.name = n.name
    ON CONFLICT DO NOTHING RETURNING identity, account)
SELECT i.name, a.name FROM added JOIN identities i ON i.id = added.identity JOIN accounts a ON a.id = added.account;

-- name: remove_membership
DELETE FROM memberships WHERE account = $2 AND identity = (SELECT id FROM identities WHERE name = $1) RETURNING true;

-- name: forget_unused
DELETE FROM identities i WHERE name = $1 AND NOT EXISTS (SELECT FROM memberships WHERE identity = i.id);

-- name: members
SELECT i.name FROM memberships m JOIN identities i ON i.id = m.identity WHERE m.account = $1 ORDER BY 1;

-- name: accounts_of
SELECT m.account FROM identities i JOIN memberships m ON m.identity = i.id WHERE i.name = $1;
