-- Any store that exists already may be closed for writing in some backup.
ALTER TABLE stores ADD last_opened integer NOT NULL DEFAULT 0, ADD first_closed integer DEFAULT 1;
ALTER TABLE stores ALTER first_closed DROP DEFAULT;
UPDATE grid_changes SET becomes = becomes || '{"last_opened": 0, "first_closed": 1}' WHERE relation = 'stores';

CREATE FUNCTION number_switch() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    turn integer;
BEGIN
    IF current_setting('kestrel.following', true) = 'on' OR NEW.can_write IS NOT DISTINCT FROM OLD.can_write THEN
        RETURN NEW;
    END IF;
    turn := (SELECT coalesce(max(greatest(last_opened, first_closed)), 0) + 1 FROM stores);
    IF NEW.can_write THEN
        NEW.last_opened := turn;
    ELSE
        NEW.first_closed := coalesce(NEW.first_closed, turn);
    END IF;
    RETURN NEW;
END $$;

CREATE TRIGGER switched BEFORE INSERT OR UPDATE OF can_write ON stores FOR EACH ROW EXECUTE FUNCTION number_switch();
