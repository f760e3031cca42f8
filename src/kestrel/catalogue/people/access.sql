-- name: version
SELECT version FROM access_version;

-- name: callers
SELECT t.digest, extract(epoch FROM t.expires_at - wall_now())::float8, a.id, a.name,
    a.admin AND (SELECT by_group FROM memberships WHERE (identity, account) = (t.identity, t.account)) IS NOT TRUE,
    coalesce(i.name, a.name)
FROM tokens t JOIN accounts a ON a.id = t.account LEFT JOIN identities i ON i.id = t.identity
WHERE t.digest = ANY($1::bytea[]) AND t.expires_at > wall_now() AND a.status = 'active';

-- name: login
-- A restore's revocation is of tokens, and not of sign-ins: it names neither a person nor an account.
SELECT i.id, i.password_hash, m.by_group, r.*, a.id, a.name, a.admin AND NOT m.by_group, i.name
FROM identities i JOIN usable_memberships m ON m.identity = i.id JOIN accounts a ON a.id = m.account,
    LATERAL (SELECT max(at), max(at) FILTER (WHERE (identity, account) <> ('', '')),
                 bool_or(NOT lifted AND (identity, account) <> ('', '')) IS TRUE
             FROM revocations WHERE identity = ANY(ARRAY[i.name, issuer_of(i.name), '']) AND account = ANY(ARRAY[a.name, ''])) r
WHERE i.name = $1 AND a.name = coalesce($2, a.name) AND (NOT m.by_group OR coalesce(a.name = ANY($3::text[]), true))
ORDER BY m.preferred DESC, a.name = i.name DESC, m.by_group, a.id LIMIT 1;

-- name: unrevoked
-- A revocation deletes the row, and mere expiry does not.
SELECT a.admin FROM tokens t JOIN accounts a ON a.id = t.account WHERE t.digest = $1 AND a.status = 'active';

-- name: begin_issuing
-- Whoever revokes changes the version first. So either we see what they did, or they wait and see our token.
LOCK access_version IN SHARE MODE;

-- name: begin_revoking
UPDATE access_version SET version = gen_random_uuid();

-- name: issue
INSERT INTO tokens (digest, account, identity, expires_at) SELECT $1, m.account, m.identity, wall_now() + $5
FROM usable_memberships m JOIN identities i ON i.id = m.identity
WHERE m.identity = $2 AND m.account = $3 AND i.password_hash IS NOT DISTINCT FROM $4 RETURNING expires_at;

-- name: derive
INSERT INTO tokens (digest, parent, account, identity, expires_at, minter, minter_account, admins)
SELECT $1, digest, account, identity, expires_at, minter, minter_account, admins
FROM tokens WHERE digest = $2 AND expires_at > wall_now() RETURNING expires_at;

-- name: minter_of_token
SELECT coalesce(t.identity, t.minter), CASE WHEN t.identity IS NULL THEN t.minter_account ELSE t.account END,
    t.admins || t.account
FROM tokens t JOIN accounts a ON a.id = t.account WHERE t.digest = $1 AND a.admin;

-- name: minter_named
SELECT i.id, a.id, ARRAY[a.id]
FROM identities i JOIN usable_memberships m ON m.identity = i.id JOIN accounts a ON a.id = m.account
WHERE i.name = $1 AND a.id = $2 AND a.admin;

-- name: mint
INSERT INTO tokens (digest, account, expires_at, minter, minter_account, admins)
SELECT digest, account, wall_now() + $3, $4, $5, $6 FROM unnest($1::bytea[], $2::int[]) t (digest, account)
RETURNING expires_at;

-- name: forget_expired
-- A call in progress may outlast its token, for as long as the row shows that it was not revoked.
DELETE FROM tokens WHERE digest = ANY(ARRAY(
    SELECT digest FROM tokens WHERE expires_at < wall_now() - interval '1 day' ORDER BY expires_at LIMIT 100 FOR UPDATE SKIP LOCKED));

-- name: revoke
-- As a join, it may be planned to compare each member with every token.
WITH RECURSIVE family AS (
    SELECT $1::bytea AS digest
    UNION ALL SELECT t.digest FROM family f, LATERAL (SELECT digest FROM tokens WHERE parent = f.digest OFFSET 0) t)
DELETE FROM tokens WHERE digest = ANY(ARRAY(TABLE family));

-- name: revoke_all
DELETE FROM tokens;

-- name: revoke_sign_ins
SELECT revoke_sign_ins('', $1);

-- name: revoke_people
SELECT revoke_people($1::int[]);

-- name: revoke_account
DELETE FROM tokens WHERE account = $1 OR (admins IS NOT NULL AND $1 = ANY(admins));

-- name: lift
-- The account's own, its present members' past removals, and those of its people, or of members who have no account.
-- A person stays out while they are shut out, or while that of any other account of theirs can still be lifted.
UPDATE revocations SET lifted = true WHERE NOT lifted AND (identity, account) IN (
    SELECT '', $2::text UNION ALL
    SELECT i.name, $2 FROM memberships m JOIN identities i ON i.id = m.identity WHERE m.account = $1 UNION ALL
    SELECT i.name, '' FROM identities i WHERE i.id IN (
        SELECT identity FROM own_accounts WHERE account = $1 UNION
        SELECT identity FROM memberships m WHERE account = $1 AND NOT EXISTS (SELECT FROM own_accounts WHERE identity = m.identity))
    AND NOT is_shut_out(i.id) AND NOT EXISTS (
        SELECT FROM own_accounts other JOIN accounts a ON a.id = other.account JOIN revocations r ON (r.identity, r.account) = ('', a.name)
        WHERE other.identity = i.id AND other.account <> $1 AND a.status = 'active' AND NOT r.lifted));

-- name: lift_issuer
UPDATE revocations SET lifted = true WHERE (identity, account) = ('ISS=' || $1, '');

-- name: revoke_lapsed
SELECT revoke_lapsed_tokens();

-- name: own_people
SELECT DISTINCT identity FROM own_accounts WHERE account = $1;

-- name: shut_out
SELECT name FROM identities WHERE name = ANY($1::text[]) AND is_shut_out(id);

-- name: with_a_way_in
SELECT i.name, a.name FROM identities i JOIN usable_memberships m ON m.identity = i.id JOIN accounts a ON a.id = m.account
WHERE i.name = ANY($1::text[]) ORDER BY 1, 2 LIMIT 1;

-- name: memberships_of_accounts
SELECT i.name, a.name, m.by_group FROM accounts a JOIN memberships m ON m.account = a.id JOIN identities i ON i.id = m.identity
WHERE a.name = ANY($1::text[]) AND (a.kind = 'user' OR NOT m.by_group) ORDER BY 2, 1;

-- name: add_identities
INSERT INTO identities (name) SELECT unnest($1::text[]) ON CONFLICT DO NOTHING;

-- name: without_password
SELECT name FROM identities WHERE name = ANY($1::text[]) AND password_hash IS NULL AND NOT is_certificate(name, NULL);

-- name: with_password
SELECT name FROM identities WHERE name = ANY($1::text[]) AND password_hash IS NOT NULL;

-- name: password_hash
SELECT password_hash FROM identities WHERE name = $1;

-- name: set_passwords
UPDATE identities i SET password_hash = n.hash FROM unnest($1::text[], $2::text[]) n (name, hash)
WHERE i.name = n.name AND NOT is_certificate(i.name, i.password_hash) RETURNING i.id;

-- name: add_memberships
WITH added AS (
    INSERT INTO memberships AS m (identity, account, preferred, by_group)
    SELECT DISTINCT ON (1, 2) i.id, n.account, n.preferred, n.by_group
    FROM unnest($1::text[], $2::int[], $3::bool[], $4::bool[]) n (name, account, preferred, by_group)
    JOIN identities i ON i.name = n.name
    ON CONFLICT (identity, account) DO UPDATE SET by_group = false WHERE m.by_group AND NOT excluded.by_group
    RETURNING identity, account),
entered AS (UPDATE revocations SET stands = false WHERE stands AND (identity, account) IN (
    SELECT n.name, a.name FROM unnest($1, $2) n (name, id) JOIN accounts a USING (id)))
SELECT i.name, a.name FROM added JOIN identities i ON i.id = added.identity JOIN accounts a ON a.id = added.account;

-- name: note_alone
UPDATE memberships m SET alone = true FROM unnest($1::text[], $2::int[]) n (name, account) JOIN identities i USING (name)
WHERE (m.identity, m.account) = (i.id, n.account) AND NOT EXISTS (
    SELECT FROM memberships o WHERE o.account = m.account AND o.identity <> i.id
        AND (SELECT (issuer_of(name), is_certificate(name, password_hash)) = (issuer_of(i.name), is_certificate(i.name, i.password_hash))
             FROM identities WHERE id = o.identity) OFFSET 0);

-- name: remove_memberships
DELETE FROM memberships m USING (
    SELECT n.*, (SELECT id FROM identities WHERE name = n.name) AS id FROM unnest($1::text[], $2::int[]) n (name, account)
) gone WHERE (m.identity, m.account) = (gone.id, gone.account) RETURNING gone.name, m.account;

-- name: forget_unused
DELETE FROM identities i WHERE name = ANY($1::text[]) AND NOT EXISTS (SELECT FROM memberships WHERE identity = i.id OFFSET 0);

-- name: members
SELECT i.name FROM memberships m JOIN identities i ON i.id = m.identity WHERE m.account = $1 ORDER BY 1;

-- name: accounts_of
SELECT m.account FROM identities i JOIN memberships m ON m.identity = i.id WHERE i.name = $1;

-- name: administrators_ways_in
SELECT DISTINCT CASE WHEN i.password_hash IS NOT NULL THEN 'PASSWORD' WHEN EXISTS (
    SELECT FROM revocations WHERE NOT lifted AND (identity, account) <> ('', '')
        AND identity = ANY(ARRAY[i.name, issuer_of(i.name), '']) AND account = ANY(ARRAY[a.name, ''])
) THEN 'DATED_BEARER' ELSE 'BEARER' END
FROM accounts a JOIN usable_memberships m ON m.account = a.id JOIN identities i ON i.id = m.identity
WHERE NOT m.by_group AND a.admin AND (i.password_hash IS NOT NULL OR issuer_of(i.name) IN (
    SELECT 'ISS=' || url FROM settings, regexp_split_to_table(value, '\s+') url
    WHERE key = 'oidc.issuer' AND url LIKE 'https://%'));

-- name: setting
SELECT coalesce((SELECT value FROM settings WHERE key = $1), $2);
