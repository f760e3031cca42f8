-- A suspension's end revives no sign-in that its issuer does not date. That waits for a word of its own.

CREATE FUNCTION note_reopening() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    UPDATE revocations SET stands = true WHERE (identity, account) = ('', NEW.name);
    UPDATE revocations SET stands = true WHERE account = '' AND identity = ANY(ARRAY(
        SELECT i.name FROM own_accounts o JOIN identities i ON i.id = o.identity
        WHERE o.account = NEW.id AND is_shut_out(o.identity, o.account)));
    RETURN NULL;
END $$;

CREATE TRIGGER reopened AFTER UPDATE ON accounts FOR EACH ROW WHEN (OLD.status <> 'active' AND NEW.status = 'active')
EXECUTE FUNCTION note_reopening();
