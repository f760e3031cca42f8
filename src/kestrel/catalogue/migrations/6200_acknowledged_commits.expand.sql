-- One row: when this line of the catalogue began, by a founding, a restore or the operator's word on a doubt.
-- A commit that was acknowledged on an earlier line may be missing. See db/acknowledged.py.
CREATE TABLE present_line (began timestamptz NOT NULL);

-- Any token may have been revoked, and root's password given up, in what the catalogue lacks.
CREATE FUNCTION shut_all_out() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    UPDATE access_version SET version = gen_random_uuid();
    DELETE FROM tokens;
    -- No password fits it.
    UPDATE identities SET password_hash = concat('$argon2id$v=19$m=19456,t=2,p=1$', repeat('A', 22), '$', repeat('A', 43))
    WHERE name = 'root';
    RETURN NULL;
END $$;

CREATE TRIGGER behind AFTER INSERT OR UPDATE ON settings FOR EACH ROW
WHEN (NEW.key = 'deletion.doubt' AND NEW.value = 'behind') EXECUTE FUNCTION shut_all_out();

-- One that has been founded may be an old disk's, so its line is older than any that a machine remembers.
INSERT INTO present_line SELECT CASE WHEN EXISTS (SELECT FROM signing_keys) THEN 'epoch' ELSE wall_clock() END;
UPDATE settings SET value = value WHERE key = 'deletion.doubt' AND value = 'behind';
