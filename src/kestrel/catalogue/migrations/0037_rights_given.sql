-- An order rests only on rights that its giver has had ever since. Otherwise a suspension that was lifted before the
-- expirer looked, as during a pause of deletion, would leave the order in force. One sequence puts both in order.
CREATE SEQUENCE orders_and_rights;

-- When an account last became active, an administrator, a scope's owner, or an heir to files. One that was so from the start has no row.
CREATE TABLE rights_given (
    account integer NOT NULL,
    kind    text NOT NULL,
    serial  bigint NOT NULL DEFAULT nextval('orders_and_rights'),
    PRIMARY KEY (account, kind)
);

-- Its arguments are the account's column, the kind, and any column that completes the kind.
CREATE FUNCTION note_given_right() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO rights_given (account, kind)
    VALUES ((to_jsonb(NEW) ->> TG_ARGV[0])::integer, concat_ws(' ', TG_ARGV[1], to_jsonb(NEW) ->> TG_ARGV[2]))
    ON CONFLICT (account, kind) DO UPDATE SET serial = excluded.serial;
    RETURN NULL;
END $$;

CREATE TRIGGER made_active AFTER UPDATE ON accounts FOR EACH ROW WHEN (OLD.status <> 'active' AND NEW.status = 'active')
EXECUTE FUNCTION note_given_right('id', 'active');
CREATE TRIGGER made_admin AFTER UPDATE ON accounts FOR EACH ROW WHEN (NOT OLD.admin AND NEW.admin)
EXECUTE FUNCTION note_given_right('id', 'admin');
CREATE TRIGGER made_owner AFTER UPDATE ON scopes FOR EACH ROW WHEN (OLD.account <> NEW.account)
EXECUTE FUNCTION note_given_right('account', 'scope', 'name');

ALTER TABLE dids ADD inherited bigint;  -- When it passed to an heir, in that sequence.

ALTER TABLE erasures ADD serial bigint NOT NULL DEFAULT 0;

CREATE FUNCTION number_order() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.serial := nextval('orders_and_rights');
    RETURN NEW;
END $$;

CREATE TRIGGER given BEFORE INSERT OR UPDATE OF giver ON erasures FOR EACH ROW EXECUTE FUNCTION number_order();
