-- An order rests only on rights that its giver has had ever since. Otherwise a suspension that was lifted before the
-- expirer looked, as during a pause of deletion, would leave the order in force. One sequence puts both in order.
CREATE SEQUENCE orders_and_rights;

-- When an account last became active, and an administrator. One that was so from the start has no row.
CREATE TABLE rights_given (
    account integer NOT NULL,
    kind    text NOT NULL,
    serial  bigint NOT NULL DEFAULT nextval('orders_and_rights'),
    PRIMARY KEY (account, kind)
);

CREATE FUNCTION note_given_right() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO rights_given (account, kind) VALUES (NEW.id, TG_ARGV[0])
    ON CONFLICT (account, kind) DO UPDATE SET serial = excluded.serial;
    RETURN NULL;
END $$;

CREATE TRIGGER made_active AFTER UPDATE ON accounts FOR EACH ROW WHEN (OLD.status <> 'active' AND NEW.status = 'active')
EXECUTE FUNCTION note_given_right('active');
CREATE TRIGGER made_admin AFTER UPDATE ON accounts FOR EACH ROW WHEN (NOT OLD.admin AND NEW.admin)
EXECUTE FUNCTION note_given_right('admin');

ALTER TABLE erasures ADD serial bigint NOT NULL DEFAULT 0;

CREATE FUNCTION number_order() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.serial := nextval('orders_and_rights');
    RETURN NEW;
END $$;

CREATE TRIGGER given BEFORE INSERT OR UPDATE OF giver ON erasures FOR EACH ROW EXECUTE FUNCTION number_order();
