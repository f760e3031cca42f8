ALTER TABLE identities ADD authority text;

-- A subject never gets a password, so an identity keeps its kind. One that has a password is an old user name.
CREATE FUNCTION is_certificate(name text, password_hash text) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN password_hash IS NULL AND name ~ '^(?!SUB=)/?[A-Za-z0-9.]+=.';

-- The certificates by which someone has signed in, and those of their authorities, until a revocation list names them.
CREATE TABLE certificate_links (
    identity integer NOT NULL REFERENCES identities ON DELETE CASCADE,
    link     text NOT NULL,  -- A serial number and its issuer.
    PRIMARY KEY (identity, link)
);

-- A certificate is a person's, and not a robot's user name.
CREATE OR REPLACE FUNCTION is_shut_out(person integer, closing integer DEFAULT 0) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT CASE WHEN claim > 0 OR (SELECT name LIKE 'SUB=%' OR is_certificate(name, password_hash) FROM identities WHERE id = person)
                        THEN bool_or(closed) ELSE bool_and(closed) END
            FROM (SELECT claim, status <> 'active' OR account = closing AS closed FROM own_accounts WHERE identity = person) own
            GROUP BY claim ORDER BY claim DESC LIMIT 1) IS TRUE;
END $$;
