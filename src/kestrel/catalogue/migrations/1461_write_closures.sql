-- Since when this cell has known each store to be closed for writing.
CREATE TABLE write_closures (store integer PRIMARY KEY, since timestamptz NOT NULL DEFAULT catalogue_now());

CREATE FUNCTION date_closure() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF NEW.can_write IS FALSE THEN
        INSERT INTO write_closures VALUES (NEW.id) ON CONFLICT DO NOTHING;
    ELSE
        DELETE FROM write_closures WHERE store = coalesce(NEW.id, OLD.id);
    END IF;
    RETURN NULL;
END $$;

CREATE TRIGGER closed AFTER INSERT OR UPDATE OF can_write OR DELETE ON stores FOR EACH ROW EXECUTE FUNCTION date_closure();

INSERT INTO write_closures SELECT id FROM stores WHERE NOT can_write;
