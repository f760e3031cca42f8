-- Collections that have parts in other cells, and the guard on their shared rows. See docs/cells.md.

-- The other cells in which a collection that was born here has a part.
CREATE TABLE parts (collection bigint NOT NULL, cell integer NOT NULL, PRIMARY KEY (collection, cell));
CREATE INDEX parts_cell ON parts (cell, collection);

-- Those that the writing transaction has changed, and has yet to send to their parts. No row is ever committed.
CREATE TABLE unsent (collection bigint NOT NULL)
WITH (autovacuum_vacuum_cost_delay = 0, autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 1000,
    vacuum_truncate = false);
CREATE INDEX unsent_collection ON unsent (collection);

-- Those that a migration has changed. It can reach no other cell, so the steward sends them.
CREATE TABLE owed_to_parts (collection bigint PRIMARY KEY);

CREATE FUNCTION require_sent() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF EXISTS (SELECT FROM unsent WHERE collection = NEW.collection) THEN
        RAISE triggered_action_exception USING MESSAGE = format('collection %s has not been sent to its parts', NEW.collection);
    END IF;
    RETURN NULL;
END $$;

CREATE CONSTRAINT TRIGGER sent AFTER INSERT ON unsent DEFERRABLE INITIALLY DEFERRED
FOR EACH ROW EXECUTE FUNCTION require_sent();

-- Its arguments are the column that leads to the collection, and then the table's local columns.
-- What is left of an ended rule or an erased collection is each cell's own to clear up.
CREATE FUNCTION guard_shared_row() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    local text[] := TG_ARGV[1:];
    written jsonb := to_jsonb(coalesce(NEW, OLD));
    subject bigint := written ->> TG_ARGV[0];
    of_rule bigint := written ->> 'rule';
BEGIN
    IF current_setting('kestrel.following', true) = 'on' THEN
        RETURN NULL;
    END IF;
    IF TG_OP = 'UPDATE' THEN
        IF to_jsonb(OLD) @> '{"stage": "waiting"}' THEN  -- Then `due` only says when the home looks again.
            local := local || 'due'::text;
        END IF;
        IF to_jsonb(OLD) - local = written - local THEN
            RETURN NULL;
        END IF;
    END IF;
    IF TG_TABLE_NAME = 'clashes' THEN
        subject := (SELECT did FROM rules WHERE id = of_rule AND ended IS NOT TRUE);
    END IF;
    IF NOT EXISTS (SELECT FROM collections WHERE id = subject)
        OR TG_TABLE_NAME = 'rules' AND to_jsonb(OLD) @> '{"ended": true}'
        OR TG_TABLE_NAME = 'placements' AND TG_OP = 'DELETE' AND NOT EXISTS (SELECT FROM rules WHERE id = of_rule AND ended IS NOT TRUE)
        OR TG_TABLE_NAME <> 'dids' AND EXISTS (
            SELECT FROM dids WHERE id = ANY(ARRAY[subject, (written ->> 'parent')::bigint]) AND state::text = 'erased') THEN
        RETURN NULL;
    END IF;
    IF subject >> 48 <> (SELECT id FROM this_cell) THEN
        IF TG_TABLE_NAME = 'placements' AND TG_OP = 'DELETE' THEN  -- A part that lacks one asks the home.
            RETURN NULL;
        END IF;
        RAISE 'collection % has only a part here, and its % change only in cell %', subject, TG_TABLE_NAME, subject >> 48;
    END IF;
    -- `Gate.PLACING` and `Gate.PARTS`. A rule may place more datasets than a transaction can have locks.
    IF TG_TABLE_NAME = 'placements' THEN
        PERFORM pg_advisory_xact_lock_shared(25, (subject & 255)::int);
    ELSE
        PERFORM pg_advisory_xact_lock_shared(24, (subject & 2147483647)::int);
    END IF;
    INSERT INTO unsent SELECT subject WHERE EXISTS (SELECT FROM parts WHERE collection = subject)
        AND NOT EXISTS (SELECT FROM unsent WHERE collection = subject);
    RETURN NULL;
END $$;

-- A catalogue of one cell has no guards, and so pays nothing for them.
CREATE FUNCTION post_guards() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'rules'::regclass AND tgname = 'guard') THEN
        CREATE TRIGGER guard AFTER UPDATE ON dids FOR EACH ROW WHEN (NEW.kind <> 'file')
        EXECUTE FUNCTION guard_shared_row('id', 'keeper');
        CREATE TRIGGER guard AFTER UPDATE ON collections FOR EACH ROW EXECUTE FUNCTION guard_shared_row('id');
        CREATE TRIGGER guard AFTER INSERT OR UPDATE OR DELETE ON links FOR EACH ROW EXECUTE FUNCTION guard_shared_row('child');
        CREATE TRIGGER guard AFTER INSERT OR UPDATE OR DELETE ON rules FOR EACH ROW
        EXECUTE FUNCTION guard_shared_row('did', 'shortfall', 'announced', 'stuck_since', 'was', 'completed', 'tenths');
        CREATE TRIGGER guard AFTER INSERT OR UPDATE OR DELETE ON clashes FOR EACH ROW EXECUTE FUNCTION guard_shared_row('rule');
        CREATE TRIGGER guard AFTER INSERT OR UPDATE OR DELETE ON placements FOR EACH ROW
        EXECUTE FUNCTION guard_shared_row('dataset');
        CREATE TRIGGER guard AFTER INSERT OR UPDATE OR DELETE ON erasures FOR EACH ROW
        EXECUTE FUNCTION guard_shared_row('did');
        CREATE TRIGGER guard AFTER INSERT OR UPDATE OR DELETE ON queued_orders FOR EACH ROW
        EXECUTE FUNCTION guard_shared_row('did');
    END IF;
    RETURN NULL;
END $$;

CREATE TRIGGER several AFTER INSERT ON cells FOR EACH ROW EXECUTE FUNCTION post_guards();
