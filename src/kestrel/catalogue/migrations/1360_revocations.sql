-- One table of revocations, and one definition of a person's own account.

DROP VIEW usable_memberships, shut_out_people, own_accounts;
DROP FUNCTION revoke_people;
DROP TRIGGER revoked ON tokens;
ALTER TABLE tokens DROP CONSTRAINT tokens_parent_fkey;

ALTER TABLE revoked_people RENAME TO revocations;
ALTER TABLE revocations DROP CONSTRAINT revoked_people_pkey,
    ADD account text NOT NULL DEFAULT '', ADD stands boolean NOT NULL DEFAULT false, ADD PRIMARY KEY (identity, account);
INSERT INTO revocations
SELECT name, max(at), (SELECT name FROM accounts WHERE id = old.account),
    NOT EXISTS (SELECT FROM memberships m JOIN identities i ON i.id = m.identity WHERE (i.name, m.account) = (old.name, old.account))
FROM (SELECT identity, account, at FROM departures
      UNION ALL SELECT i.name, m.account, m.revoked_at FROM memberships m JOIN identities i ON i.id = m.identity
      WHERE m.revoked_at IS NOT NULL AND i.name LIKE 'SUB=%') old (name, account, at)
GROUP BY name, account;
INSERT INTO revocations SELECT '', wall_clock(), a.name FROM accounts a, this_cell c WHERE a.status <> 'active' AND c.id = 0;
DROP TABLE departures;
ALTER TABLE memberships DROP revoked_at, ADD alone boolean NOT NULL DEFAULT false;

CREATE FUNCTION issuer_of(identity text) RETURNS text LANGUAGE sql IMMUTABLE
RETURN coalesce(substring(identity FROM '^SUB=.*, (ISS=.*)$'), '');

CREATE VIEW own_accounts AS
SELECT i.id AS identity, a.id AS account, a.status, 2 AS claim FROM identities i JOIN accounts a ON a.name = i.name
UNION ALL
SELECT m.identity, m.account, a.status, CASE WHEN m.by_group THEN 2 ELSE m.alone::integer END
FROM memberships m, LATERAL (SELECT status FROM accounts WHERE id = m.account AND kind = 'user' OFFSET 0) a;

CREATE FUNCTION is_shut_out(person integer, closing integer DEFAULT 0) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT CASE WHEN claim > 0 OR (SELECT name LIKE 'SUB=%' FROM identities WHERE id = person)
                        THEN bool_or(closed) ELSE bool_and(closed) END
            FROM (SELECT claim, status <> 'active' OR account = closing AS closed FROM own_accounts WHERE identity = person) own
            GROUP BY claim ORDER BY claim DESC LIMIT 1) IS TRUE;
END $$;

CREATE VIEW usable_memberships AS
SELECT m.* FROM memberships m WHERE (SELECT status FROM accounts WHERE id = m.account) = 'active' AND NOT is_shut_out(m.identity);

CREATE FUNCTION revoke_sign_ins(whose text, as_account text, standing boolean) RETURNS void LANGUAGE sql AS $$
    INSERT INTO revocations AS r VALUES (whose, wall_clock(), as_account, standing)
    ON CONFLICT (identity, account) DO UPDATE SET at = excluded.at, stands = r.stands OR excluded.stands;
$$;

CREATE FUNCTION revoke_people(people integer[], standing boolean) RETURNS void LANGUAGE sql AS $$
    DELETE FROM tokens WHERE identity = ANY(people);
    DELETE FROM tokens WHERE minter = ANY(people);
    SELECT count(revoke_sign_ins(name, '', standing)) FROM identities WHERE id = ANY(people) AND name LIKE 'SUB=%';
$$;

CREATE OR REPLACE FUNCTION revoke_lapsed_tokens() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    closed integer[];
    administrators integer[];
BEGIN
    -- This waits for whoever is giving out a token, so that the statements below see it.
    UPDATE access_version SET version = gen_random_uuid();
    closed := ARRAY(SELECT id FROM accounts WHERE status <> 'active');
    administrators := ARRAY(SELECT id FROM accounts WHERE status = 'active' AND admin);
    DELETE FROM tokens WHERE account = ANY(closed);
    DELETE FROM tokens WHERE admins IS NOT NULL AND NOT admins <@ administrators;
    PERFORM revoke_people(ARRAY(SELECT identity FROM own_accounts WHERE account = ANY(closed) AND is_shut_out(identity)), false);
END $$;

CREATE FUNCTION note_closing() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    PERFORM revoke_sign_ins('', OLD.name, false) FROM this_cell WHERE id = 0;
    RETURN NULL;
END $$;

CREATE TRIGGER closed AFTER UPDATE ON accounts FOR EACH ROW WHEN (OLD.status = 'active' AND NEW.status <> 'active')
EXECUTE FUNCTION note_closing();

CREATE OR REPLACE FUNCTION note_departure() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    PERFORM revoke_sign_ins(i.name, a.name, true) FROM identities i, accounts a
    WHERE (i.id, a.id) = (OLD.identity, OLD.account) AND i.name LIKE 'SUB=%';
    RETURN NULL;
END $$;

CREATE OR REPLACE FUNCTION change_access_version() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF EXISTS (SELECT FROM deleted WHERE expires_at > wall_now()) THEN
        UPDATE access_version SET version = gen_random_uuid();
    END IF;
    RETURN NULL;
END $$;

CREATE TRIGGER revoked AFTER DELETE ON tokens REFERENCING OLD TABLE AS deleted EXECUTE FUNCTION change_access_version();

UPDATE memberships SET alone = true WHERE (identity, account) IN (
    SELECT min(i.id), m.account FROM memberships m JOIN identities i ON i.id = m.identity
    GROUP BY m.account, issuer_of(i.name) HAVING count(*) = 1);

-- Whoever was given a second account, since their name was taken, follows no group while the first is not active.
INSERT INTO leavers
SELECT i.name, first.id FROM memberships m JOIN identities i ON i.id = m.identity JOIN accounts second ON second.id = m.account
JOIN accounts first ON left(first.name, 13) = left(second.name, -7) AND first.id <> second.id AND first.kind = 'user'
WHERE m.by_group AND right(second.name, 7) = '-' || left(encode(sha256(convert_to(i.name, 'UTF8')), 'hex'), 6)
    AND NOT EXISTS (SELECT FROM memberships o JOIN identities other ON other.id = o.identity
                    WHERE o.account = first.id AND issuer_of(other.name) = issuer_of(i.name))
    AND NOT EXISTS (SELECT FROM revocations r WHERE r.account = first.name AND issuer_of(r.identity) = issuer_of(i.name))
ON CONFLICT DO NOTHING;

-- Tokens whose minter is unknown or came from an issuer that is no longer trusted, and those that could outlast a group.
DELETE FROM tokens t WHERE identity IS NULL AND minter IS NULL
    OR minter IN (SELECT id FROM identities WHERE issuer_of(name) <> '' AND issuer_of(name) NOT IN (
        SELECT 'ISS=' || regexp_split_to_table(value, '\s+') FROM settings WHERE key = 'oidc.issuer'))
    OR (identity, account) IN (SELECT identity, account FROM memberships WHERE by_group);

SELECT revoke_lapsed_tokens() FROM this_cell WHERE id = 0;
