-- An issuer's tokens cannot be deleted. So when its identity leaves an account, the time is kept, and the tokens from
-- before then stay refused if it joins again.
CREATE TABLE departures (
    identity text NOT NULL,  -- By name, since one that has left every account is forgotten.
    account  integer NOT NULL,
    at       timestamptz NOT NULL,
    PRIMARY KEY (identity, account)
);

CREATE FUNCTION note_departure() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO departures SELECT name, OLD.account, clock_timestamp() FROM identities
    WHERE id = OLD.identity AND name LIKE 'SUB=%'
    ON CONFLICT (identity, account) DO UPDATE SET at = excluded.at;
    RETURN NULL;
END $$;

CREATE TRIGGER departed AFTER DELETE ON memberships FOR EACH ROW EXECUTE FUNCTION note_departure();
