-- Each retirement of an account. One is finished and not done only in a cell that has gone back to before it.
CREATE TABLE handovers (
    id       bigint PRIMARY KEY,  -- They rise.
    leaver   integer NOT NULL,
    heir     integer NOT NULL,
    finished boolean NOT NULL DEFAULT false,  -- In all cells.
    done     boolean NOT NULL DEFAULT false,  -- In this one.
    unfiled  jsonb  -- In cell 0: what the heir got, and no grid file has allowed for yet. See admin/inheritances.py.
);
CREATE TRIGGER copied AFTER INSERT OR UPDATE OR DELETE ON handovers FOR EACH ROW EXECUTE FUNCTION note_grid_change('done', 'unfiled');

-- An heir's limits grow before the leaver's rules follow. So each cell reserves what those use, as it takes the new
-- limits. In a rule's place, such a reservation has the leaver's id, negated.
CREATE FUNCTION reserve_for_heir() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    latest integer := NEW.heirs[cardinality(NEW.heirs)];
BEGIN
    IF (SELECT heir = latest AND NOT finished FROM handovers WHERE leaver = NEW.account ORDER BY id DESC LIMIT 1) THEN
        DELETE FROM reservations WHERE rule = -NEW.account;
        INSERT INTO reservations (rule, store, account, bytes)
        SELECT -NEW.account, store, latest, sum(bytes) FROM charges_of(NEW.account, false, false)
        WHERE (SELECT status FROM accounts WHERE id = NEW.account) <> 'active' GROUP BY store HAVING sum(bytes) > 0;
    END IF;
    RETURN NULL;
END $$;

CREATE TRIGGER inherited AFTER UPDATE ON limits FOR EACH ROW WHEN (NEW.heirs IS DISTINCT FROM OLD.heirs)
EXECUTE FUNCTION reserve_for_heir();

-- Its argument is the column that has the leaver's id.
CREATE FUNCTION release_heir() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    DELETE FROM reservations WHERE rule = -(to_jsonb(NEW) ->> TG_ARGV[0])::bigint;
    RETURN NULL;
END $$;

CREATE TRIGGER ended AFTER INSERT OR UPDATE ON handovers FOR EACH ROW WHEN (NEW.finished) EXECUTE FUNCTION release_heir('leaver');

CREATE TRIGGER stays AFTER UPDATE ON accounts FOR EACH ROW WHEN (NEW.status = 'active' AND OLD.status <> 'active')
EXECUTE FUNCTION release_heir('id');
