-- Every revocation keeps out sign-ins with no date, until it is lifted. Those that had been overtaken count as lifted.
ALTER TABLE revocations ADD COLUMN lifted boolean NOT NULL DEFAULT false;

UPDATE revocations r SET lifted = true WHERE NOT stands AND NOT CASE
    WHEN identity = '' THEN EXISTS (SELECT FROM accounts WHERE name = r.account AND status <> 'active')
    WHEN identity LIKE 'ISS=%' THEN identity NOT IN (
        SELECT 'ISS=' || url FROM settings, regexp_split_to_table(value, '\s+') url WHERE key = 'oidc.issuer')
    ELSE account = '' AND EXISTS (SELECT FROM identities WHERE name = r.identity AND is_shut_out(id)) END;
UPDATE revocations SET stands = false WHERE stands AND '' IN (identity, account);

DROP TRIGGER reopened ON accounts;
DROP FUNCTION note_reopening, revoke_people, revoke_sign_ins;

CREATE FUNCTION revoke_sign_ins(whose text, as_account text) RETURNS void LANGUAGE sql AS $$
    INSERT INTO revocations AS r VALUES (whose, wall_clock(), as_account, whose <> '' AND as_account <> '')
    ON CONFLICT (identity, account) DO UPDATE SET at = excluded.at, stands = excluded.stands, lifted = false;
$$;

CREATE FUNCTION revoke_people(people integer[]) RETURNS void LANGUAGE sql AS $$
    DELETE FROM tokens WHERE identity = ANY(people);
    DELETE FROM tokens WHERE minter = ANY(people);
    SELECT count(revoke_sign_ins(name, '')) FROM identities WHERE id = ANY(people) AND name LIKE 'SUB=%';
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
    PERFORM revoke_people(ARRAY(SELECT identity FROM own_accounts WHERE account = ANY(closed) AND is_shut_out(identity)));
END $$;

CREATE OR REPLACE FUNCTION note_closing() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    PERFORM revoke_sign_ins('', OLD.name) FROM this_cell WHERE id = 0;
    RETURN NULL;
END $$;

CREATE OR REPLACE FUNCTION note_departure() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    PERFORM revoke_sign_ins(i.name, a.name) FROM identities i, accounts a
    WHERE (i.id, a.id) = (OLD.identity, OLD.account) AND i.name LIKE 'SUB=%';
    RETURN NULL;
END $$;
