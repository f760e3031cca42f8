-- How the cells follow cell 0's grid.

-- The rows of copied tables that cell 0 has changed, without their local columns. See sides.toml.
CREATE TABLE grid_changes (
    revision bigint NOT NULL,
    step     bigint GENERATED ALWAYS AS IDENTITY,
    at       timestamptz NOT NULL DEFAULT catalogue_now(),
    relation text NOT NULL,
    was      jsonb,  -- NULL for a new row.
    becomes  jsonb,  -- NULL for one that is deleted.
    mark     bigint NOT NULL DEFAULT 0,  -- The revision's, and that of the one before. See `this_cell`.
    follows  bigint NOT NULL DEFAULT 0,
    PRIMARY KEY (revision, step)
);

CREATE FUNCTION enter_revision(bigint) RETURNS void LANGUAGE sql AS $$
    UPDATE this_cell SET same_from = version FROM grid_version WHERE version <> same_until;
    UPDATE this_cell SET revision = $1, serial_base = nextval('orders_and_rights');
    UPDATE this_cell SET same_until = version FROM grid_version;
$$;

-- Its arguments are the table's local columns. A transaction makes one revision, and holds `this_cell` until it ends.
CREATE FUNCTION note_grid_change() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    was jsonb;
    becomes jsonb;
BEGIN
    IF current_setting('kestrel.following', true) = 'on' OR NOT EXISTS (SELECT FROM cells) THEN
        RETURN NULL;
    END IF;
    was := to_jsonb(OLD) - coalesce(TG_ARGV, '{}');
    becomes := to_jsonb(NEW) - coalesce(TG_ARGV, '{}');
    IF was = becomes OR (TG_TABLE_NAME = 'settings' AND coalesce(was, becomes) ->> 'key' = 'check.following') THEN
        RETURN NULL;
    ELSIF (SELECT id FROM this_cell) <> 0 THEN
        RAISE object_not_in_prerequisite_state USING MESSAGE = format('only cell 0 may change %s', TG_TABLE_NAME);
    END IF;
    IF current_setting('kestrel.revising', true) IS DISTINCT FROM 'on' THEN
        PERFORM set_config('kestrel.revising', 'on', true) FROM grid_version FOR UPDATE;
        -- The first comes after every serial of the time when there was one cell.
        PERFORM enter_revision(coalesce(nullif(revision, 0), nextval('orders_and_rights') >> 32) + 1) FROM this_cell;
        UPDATE this_cell SET follows = mark, mark = uuid_hash_extended(gen_random_uuid(), 0);
    END IF;
    INSERT INTO grid_changes (revision, relation, was, becomes, mark, follows)
    SELECT revision, TG_TABLE_NAME, was, becomes, mark, follows FROM this_cell;
    RETURN NULL;
END $$;

-- A table's triggers fire in the order of their names, and those that note rights need the new revision.
CREATE TRIGGER copied AFTER INSERT OR UPDATE OR DELETE ON accounts FOR EACH ROW EXECUTE FUNCTION note_grid_change();
CREATE TRIGGER copied AFTER INSERT OR UPDATE OR DELETE ON cells FOR EACH ROW EXECUTE FUNCTION note_grid_change();
CREATE TRIGGER copied AFTER INSERT OR UPDATE OR DELETE ON drains FOR EACH ROW
EXECUTE FUNCTION note_grid_change('emptied', 'pass', 'pass_from', 'after_file');
CREATE TRIGGER copied AFTER INSERT OR UPDATE OR DELETE ON former_stores FOR EACH ROW EXECUTE FUNCTION note_grid_change();
CREATE TRIGGER copied AFTER INSERT OR UPDATE OR DELETE ON limits FOR EACH ROW EXECUTE FUNCTION note_grid_change();
CREATE TRIGGER copied AFTER INSERT OR UPDATE OR DELETE ON registrars FOR EACH ROW EXECUTE FUNCTION note_grid_change();
CREATE TRIGGER copied AFTER INSERT OR UPDATE OR DELETE ON scopes FOR EACH ROW EXECUTE FUNCTION note_grid_change();
CREATE TRIGGER copied AFTER INSERT OR UPDATE OR DELETE ON settings FOR EACH ROW EXECUTE FUNCTION note_grid_change();
CREATE TRIGGER copied AFTER INSERT OR UPDATE OR DELETE ON signing_keys FOR EACH ROW EXECUTE FUNCTION note_grid_change();
CREATE TRIGGER copied AFTER INSERT OR UPDATE OR DELETE ON stores FOR EACH ROW
EXECUTE FUNCTION note_grid_change('sick_reading_since', 'sick_writing_since', 'sickness', 'full_until', 'full_with',
    'full_limit', 'reported_capacity', 'reported_at', 'report_problem', 'report_stamp');
CREATE TRIGGER copied AFTER INSERT OR UPDATE OR DELETE ON subscriptions FOR EACH ROW
EXECUTE FUNCTION note_grid_change('first_did', 'next_did', 'passed_over');

-- No cell may go on with a store that another knows to be gone, elsewhere or of another medium.
CREATE FUNCTION needs_all_cells(relation text, was jsonb, becomes jsonb) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN relation = 'stores' AND was ->> 'url' IS NOT NULL
    AND (was -> 'url', was -> 'tape') IS DISTINCT FROM (becomes -> 'url', becomes -> 'tape');

-- Whether that befalls a store which the revision has not itself added.
CREATE FUNCTION is_crossing(of_revision bigint) RETURNS boolean LANGUAGE sql STABLE
RETURN EXISTS (
    SELECT was -> 'id' FROM grid_changes WHERE revision = of_revision AND needs_all_cells(relation, was, becomes)
    EXCEPT SELECT becomes -> 'id' FROM grid_changes WHERE revision = of_revision AND relation = 'stores' AND was IS NULL);

CREATE FUNCTION require_all_cells() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF current_setting('kestrel.in_all_cells', true) IS DISTINCT FROM 'on' AND is_crossing(NEW.revision) THEN
        RAISE object_not_in_prerequisite_state
            USING MESSAGE = 'a store is removed, or changes its URL or medium, only in all cells at once';
    END IF;
    PERFORM set_config('kestrel.in_all_cells', 'on', true);  -- One look is enough.
    RETURN NULL;
END $$;

CREATE CONSTRAINT TRIGGER crossing AFTER INSERT ON grid_changes INITIALLY DEFERRED FOR EACH ROW
WHEN (needs_all_cells(NEW.relation, NEW.was, NEW.becomes)) EXECUTE FUNCTION require_all_cells();
