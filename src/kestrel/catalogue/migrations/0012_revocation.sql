-- A token lasts only as long as the rights that it was given on.

ALTER TABLE tokens
    ADD parent bytea REFERENCES tokens ON DELETE CASCADE,  -- The sign-in that a dashboard link was made from.
    ADD minter integer,  -- The person who minted it, and the account that they were signed in as.
    ADD minter_account integer,
    ADD admins integer[],  -- The accounts whose right minted it. There are several if a minted token minted it.
    ADD FOREIGN KEY (minter, minter_account) REFERENCES memberships ON DELETE CASCADE;
CREATE INDEX ON tokens (parent) WHERE parent IS NOT NULL;
CREATE INDEX ON tokens (minter, minter_account) WHERE minter IS NOT NULL;
CREATE INDEX ON tokens (expires_at) WHERE admins IS NOT NULL;

-- An issuer's tokens cannot be deleted, so those that it gave out before this moment are refused.
ALTER TABLE memberships ADD revoked_at timestamptz;

-- The people whose own account is not active, and who therefore may not act as their groups either. The account that
-- has a person's name is theirs. So is any user account that they belong to, unless they have another that is active.
-- OFFSET 0 keeps each look-up a probe by key, even while the statistics say that the tables are empty.
CREATE VIEW shut_out_people AS
SELECT i.id AS identity FROM identities i
WHERE (SELECT status FROM accounts WHERE name = i.name) = 'suspended'
    OR (SELECT bool_and(a.status <> 'active')
        FROM memberships m, LATERAL (SELECT * FROM accounts WHERE id = m.account OFFSET 0) a
        WHERE m.identity = i.id AND (a.kind = 'user' OR a.name = i.name));

CREATE VIEW usable_memberships AS
SELECT m.* FROM memberships m
WHERE (SELECT status FROM accounts WHERE id = m.account) = 'active'
    AND NOT EXISTS (SELECT FROM shut_out_people s WHERE s.identity = m.identity OFFSET 0);

-- Tokens are deleted, and not merely refused, so that giving a right back revives none of them.
CREATE FUNCTION revoke_lapsed_tokens() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    closed integer[];
    people integer[];
    administrators integer[];
BEGIN
    -- This waits for whoever is giving out a token, so that the statements below see it.
    UPDATE access_version SET version = gen_random_uuid();
    closed := ARRAY(SELECT id FROM accounts WHERE status <> 'active');
    people := ARRAY(SELECT identity FROM shut_out_people);
    administrators := ARRAY(SELECT id FROM accounts WHERE status = 'active' AND admin);
    DELETE FROM tokens WHERE account = ANY(closed);
    DELETE FROM tokens WHERE identity = ANY(people);
    DELETE FROM tokens WHERE minter = ANY(people);
    DELETE FROM tokens WHERE admins IS NOT NULL AND NOT admins <@ administrators;
    UPDATE memberships m SET revoked_at = clock_timestamp() WHERE (account = ANY(closed) OR identity = ANY(people))
        AND (SELECT name LIKE 'SUB=%' FROM identities WHERE id = m.identity);
END $$;

CREATE FUNCTION after_loss_of_rights() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    PERFORM revoke_lapsed_tokens();
    RETURN NULL;
END $$;

CREATE OR REPLACE TRIGGER revoked AFTER UPDATE ON accounts EXECUTE FUNCTION after_loss_of_rights();
CREATE OR REPLACE TRIGGER revoked AFTER DELETE ON memberships EXECUTE FUNCTION after_loss_of_rights();

SELECT revoke_lapsed_tokens();
