-- Owning a scope is a right like the others: once it is given back, it does not count for an earlier order.
CREATE FUNCTION note_given_scope() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO rights_given (account, kind) VALUES (NEW.account, 'scope ' || NEW.name)
    ON CONFLICT (account, kind) DO UPDATE SET serial = excluded.serial;
    RETURN NULL;
END $$;

CREATE TRIGGER made_owner AFTER UPDATE ON scopes FOR EACH ROW WHEN (OLD.account <> NEW.account)
EXECUTE FUNCTION note_given_scope();
