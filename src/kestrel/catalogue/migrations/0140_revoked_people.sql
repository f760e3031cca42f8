-- An issuer's tokens from before this moment are refused, whichever accounts their person joins later.
CREATE TABLE revoked_people (
    identity text PRIMARY KEY,  -- By name, since one that has left every account is forgotten. Empty means everybody.
    at       timestamptz NOT NULL
);

CREATE FUNCTION revoke_people(people integer[]) RETURNS void LANGUAGE sql AS $$
    DELETE FROM tokens WHERE identity = ANY(people);
    DELETE FROM tokens WHERE minter = ANY(people);
    INSERT INTO revoked_people SELECT name, clock_timestamp() FROM identities WHERE id = ANY(people) AND name LIKE 'SUB=%'
    ON CONFLICT (identity) DO UPDATE SET at = excluded.at;
$$;

-- The account that has a person's name is theirs, member or not. So is any user account that they belong to.
-- OFFSET 0 keeps each look-up a probe by key, even while the statistics say that the tables are empty.
CREATE VIEW own_accounts AS
SELECT i.id AS identity, a.id AS account, a.status, true AS namesake FROM identities i JOIN accounts a ON a.name = i.name
UNION ALL
SELECT m.identity, m.account, a.status, false
FROM memberships m, LATERAL (SELECT status FROM accounts WHERE id = m.account AND kind = 'user' OFFSET 0) a;

CREATE OR REPLACE VIEW shut_out_people AS
SELECT i.id AS identity FROM identities i
WHERE (SELECT bool_or(namesake AND status <> 'active') OR bool_and(status <> 'active') FROM own_accounts WHERE identity = i.id);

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
    UPDATE memberships m SET revoked_at = clock_timestamp()
    WHERE account = ANY(closed) AND (SELECT name LIKE 'SUB=%' FROM identities WHERE id = m.identity);
    PERFORM revoke_people(ARRAY(SELECT identity FROM shut_out_people));
END $$;

-- A membership's time does not say whether the person or the account was revoked, so it counts for the person.
INSERT INTO revoked_people
SELECT name, max(at) FROM (
    SELECT i.name, m.revoked_at FROM identities i JOIN memberships m ON m.identity = i.id
    UNION ALL SELECT identity, at FROM departures) revoked (name, at)
WHERE name LIKE 'SUB=%' AND at IS NOT NULL GROUP BY 1;

SELECT revoke_lapsed_tokens();
