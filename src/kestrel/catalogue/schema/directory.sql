-- Which cell may have a name. All of this is unused while there is one cell.

-- The first claim wins, and never changes. Names with the same key share a cell.
CREATE TABLE directory (key bigint PRIMARY KEY, cell integer NOT NULL);

-- Claims that have left `directory` to save room, in runs that do not overlap. Read both with `claimed_cell`.
CREATE TABLE directory_runs (
    up_to bigint PRIMARY KEY,  -- The run's greatest key.
    keys  bigint[] STORAGE MAIN COMPRESSION lz4 NOT NULL,
    cells integer[] STORAGE MAIN COMPRESSION lz4 NOT NULL
) WITH (toast_tuple_target = 128, autovacuum_vacuum_scale_factor = 0.02);
ALTER TABLE directory_runs ALTER keys SET STATISTICS 0, ALTER cells SET STATISTICS 0;

CREATE FUNCTION packed_claim(wanted bigint) RETURNS TABLE (cell integer) LANGUAGE sql STABLE AS $$
    SELECT cells[array_position(keys, wanted)] FROM directory_runs WHERE up_to >= wanted ORDER BY up_to LIMIT 1
$$;

-- One row, with NULL if the key has no claim.
CREATE FUNCTION claimed_cell(wanted bigint) RETURNS TABLE (cell integer) LANGUAGE sql STABLE AS $$
    SELECT coalesce((SELECT cell FROM directory WHERE key = wanted), (SELECT cell FROM packed_claim(wanted)))
$$;

-- Like `refuse_packed_names`. A claim that waited for the packer is taken back, since the packed one was first.
CREATE FUNCTION drop_second_claims() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    DELETE FROM directory WHERE key = ANY(ARRAY(SELECT key FROM born, packed_claim(key) p WHERE p.cell IS NOT NULL));
    RETURN NULL;
END $$;

CREATE TRIGGER unpacked AFTER INSERT ON directory REFERENCING NEW TABLE AS born EXECUTE FUNCTION drop_second_claims();

-- Goes through the next so many loose claims from a key on, and returns the key to go on from, or NULL. Keys fall at
-- random, so a run is written anew only if it gains `fewest`.
CREATE FUNCTION pack_claims(first_key bigint, most integer, fewest integer) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    longest constant integer := 300;
    page constant bigint[] := ARRAY(SELECT key FROM directory WHERE key >= first_key ORDER BY key LIMIT most + 1);
    run record;
    was directory_runs;
BEGIN
    IF NOT pg_try_advisory_xact_lock(64, 1) THEN
        RETURN NULL;
    END IF;
    FOR run IN
        SELECT array_agg(key) AS keys, coalesce(
            (SELECT min(up_to) FROM directory_runs WHERE up_to >= key), (SELECT max(up_to) FROM directory_runs)) AS up_to
        FROM unnest(page[:most]) key GROUP BY 2 HAVING count(*) >= fewest
    LOOP
        DELETE FROM directory_runs WHERE up_to = run.up_to RETURNING * INTO was;
        WITH gone AS (DELETE FROM directory WHERE key = ANY(run.keys) RETURNING key, cell)
        INSERT INTO directory_runs SELECT max(key), array_agg(key ORDER BY key), array_agg(cell ORDER BY key) FROM (
            SELECT *, (row_number() OVER (ORDER BY key) - 1) * ((count(*) OVER () - 1) / longest + 1) / count(*) OVER () AS piece
            FROM (TABLE gone UNION ALL SELECT * FROM unnest(was.keys, was.cells)) whole) cut
        GROUP BY piece;
    END LOOP;
    RETURN page[most + 1];
END $$;

CREATE VIEW all_claims AS SELECT * FROM directory UNION ALL SELECT unnest(keys), unnest(cells) FROM directory_runs;

-- In cell 0, from the first claim on: the cells among which the keys are shared out.
CREATE TABLE directory_cells (ids integer[] NOT NULL);
CREATE UNIQUE INDEX directory_cells_once ON directory_cells ((true));

-- Cell 0's own rows stand for its claims. So a name whose row goes is noted here, and stays cell 0's.
CREATE TABLE vacant_names (name text PRIMARY KEY);

-- In the directory's cells: the only cell that can have a path's row in `claimed_paths`. With no row, that is cell 0.
-- A row with a negative store is of a content: see `content_cells.py`.
CREATE TABLE path_cells (key uuid NOT NULL, store integer NOT NULL, cell integer NOT NULL, PRIMARY KEY (key, store));
CREATE INDEX path_cells_at ON path_cells (store) WHERE store > 0;

-- In cell 0: the cells whose adopted contents all have rows in `path_cells`, since that era began.
CREATE TABLE entered_contents (cell integer PRIMARY KEY, era text NOT NULL);

-- The latest rows of `path_cells` that were made for this cell's claims. A directory that lacks one has gone back.
CREATE TABLE newest_paths (
    cell  integer NOT NULL,  -- The directory cell that has its row.
    store integer NOT NULL,
    key   uuid NOT NULL,
    at    timestamptz NOT NULL DEFAULT catalogue_now(),
    PRIMARY KEY (store, cell, key)
);

-- The starts of this cell's servers. One that is not here may have had a disk that was put back. See `cells/vouching.py`.
CREATE TABLE starts (
    id      text PRIMARY KEY,
    origin  text NOT NULL,  -- Itself, or for a standby its primary's.
    awaited integer  -- A cell that has yet to vouch for it. NULL once all have.
);

-- The moment only serves as an id.
CREATE VIEW this_start AS
SELECT own.id, coalesce(origin, own.id) AS origin,
    CASE WHEN origin IS NULL THEN (SELECT id FROM this_cell) ELSE awaited END AS awaited
FROM (SELECT extract(epoch FROM pg_postmaster_start_time())::text AS id) own LEFT JOIN starts USING (id);

-- For each directory cell, the start that this cell was last asked to vouch for.
CREATE TABLE vouchers (cell integer PRIMARY KEY, start text NOT NULL);

-- Whether the claims that these starts of those cells gave still count here. Until the commit, no other is vouched for.
CREATE FUNCTION claims_stand(cells integer[], origins text[]) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_advisory_xact_lock_shared(29, 0);
    RETURN NOT EXISTS (
        SELECT FROM unnest(cells, origins) given (cell, origin) JOIN vouchers USING (cell) WHERE start <> origin);
END $$;

-- A rule's id comes as a name with no scope.
CREATE FUNCTION is_of_cell_0(of_scope text, own_name text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF of_scope IS NULL THEN
        RETURN EXISTS (
            SELECT FROM stated_rules WHERE uuid = own_name::uuid AND coalesce(did, 0) >> 48 = 0
            UNION ALL SELECT FROM rules WHERE uuid = own_name::uuid AND did >> 48 = 0
            UNION ALL SELECT FROM vacant_names WHERE name = own_name);
    END IF;
    RETURN EXISTS (
        SELECT FROM did_named(of_scope, own_name) WHERE id >> 48 = 0
        UNION ALL SELECT FROM early_paths WHERE (scope, name) = (of_scope, own_name) AND file >> 48 = 0
        UNION ALL SELECT FROM vacant_names WHERE name = of_scope || ':' || own_name);
END $$;

-- Each name's cell, or NULL. One that has none is first claimed for the cell that is wished, if any.
-- While this start awaits a cell, nothing is claimed, and NULL says nothing.
CREATE FUNCTION ask_directory(keys bigint[], scopes text[], names text[], wishes integer[]) RETURNS integer[]
LANGUAGE plpgsql AS $$
DECLARE
    olds boolean[] := ARRAY(
        SELECT is_of_cell_0(scope, name) FROM unnest(scopes, names) WITH ORDINALITY asked (scope, name, n) ORDER BY n);
BEGIN
    IF array_remove(wishes, NULL) <> '{}' AND (SELECT awaited IS NULL FROM this_start) THEN
        -- In one order, so that two batches cannot deadlock.
        INSERT INTO directory SELECT key, wish FROM unnest(keys, wishes, olds) asked (key, wish, is_old)
        WHERE wish IS NOT NULL AND NOT is_old AND (SELECT cell FROM packed_claim(key)) IS NULL
        ORDER BY key ON CONFLICT DO NOTHING;
    END IF;
    RETURN ARRAY(
        SELECT CASE WHEN is_old THEN 0 ELSE (SELECT cell FROM claimed_cell(key)) END
        FROM unnest(keys, olds) WITH ORDINALITY asked (key, is_old, n) ORDER BY n);
END $$;

CREATE FUNCTION named_directory_cells() RETURNS integer[] LANGUAGE sql STABLE AS $$
    SELECT coalesce(array_agg(id ORDER BY id), '{0}') FROM cells WHERE directory
$$;

-- NULL if nothing has been claimed and nothing is to be, or while cell 0 knows of no other cell.
CREATE FUNCTION fix_directory_cells(claiming boolean) RETURNS integer[] LANGUAGE plpgsql AS $$
BEGIN
    IF claiming AND NOT EXISTS (SELECT FROM directory_cells) AND (SELECT awaited IS NULL FROM this_start) THEN
        LOCK TABLE cells IN SHARE MODE;
        INSERT INTO directory_cells SELECT named_directory_cells() WHERE EXISTS (SELECT FROM cells) ON CONFLICT DO NOTHING;
    END IF;
    RETURN (SELECT ids FROM directory_cells);
END $$;

-- `claims.require` lists in `kestrel.won` what the next statement may make. A transaction that began before there
-- were cells has listed nothing, and starts again. Copies of another cell's collections and rules are not births.
CREATE FUNCTION refuse_unwon() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    here integer := (SELECT id FROM this_cell);
    made text[];
    unwon text;
BEGIN
    IF TG_TABLE_NAME = 'dids' THEN
        made := ARRAY(SELECT scope || ':' || name FROM born
                      WHERE (kind = 'file' OR id >> 48 = here) AND NOT EXISTS (SELECT FROM pack_of(id)));
    ELSIF TG_TABLE_NAME = 'early_paths' THEN
        made := ARRAY(SELECT scope || ':' || name FROM born WHERE path IS NULL);  -- Any other was a file's of this cell.
    ELSE
        made := ARRAY(SELECT uuid::text FROM born WHERE coalesce(did >> 48, here) = here);
    END IF;
    SELECT unnest(made) EXCEPT SELECT unnest(nullif(current_setting('kestrel.won', true), '')::text[]) INTO unwon;
    IF unwon IS NOT NULL THEN
        RAISE serialization_failure USING MESSAGE = format('cell %s has not won the name %s', here, unwon);
    END IF;
    RETURN NULL;
END $$;

CREATE FUNCTION note_vacant_name() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF TG_TABLE_NAME = 'stated_rules' THEN
        INSERT INTO vacant_names VALUES (OLD.uuid::text) ON CONFLICT DO NOTHING;
    ELSIF current_setting('kestrel.packing', true) IS DISTINCT FROM 'on' THEN
        INSERT INTO vacant_names VALUES (OLD.scope || ':' || OLD.name) ON CONFLICT DO NOTHING;
    END IF;
    RETURN NULL;
END $$;

-- The triggers are made when the first cells are listed, so one cell pays nothing for them. Making them waits for
-- every transaction that has written a name, and so each name is either there before the first claim, or checked.
CREATE FUNCTION guard_names() RETURNS trigger LANGUAGE plpgsql SET lock_timeout = '2s' AS $$
DECLARE
    fixed integer[];
BEGIN
    IF EXISTS (SELECT FROM cells) AND NOT EXISTS (SELECT FROM pg_trigger WHERE (tgrelid, tgname) = ('dids'::regclass, 'won')) THEN
        CREATE TRIGGER won AFTER INSERT ON early_paths REFERENCING NEW TABLE AS born EXECUTE FUNCTION refuse_unwon();
        CREATE TRIGGER won AFTER INSERT ON dids REFERENCING NEW TABLE AS born EXECUTE FUNCTION refuse_unwon();
        CREATE TRIGGER won AFTER INSERT ON stated_rules REFERENCING NEW TABLE AS born EXECUTE FUNCTION refuse_unwon();
        CREATE TRIGGER vacated AFTER DELETE ON early_paths FOR EACH ROW
            WHEN (OLD.file >> 48 = 0) EXECUTE FUNCTION note_vacant_name();
        CREATE TRIGGER vacated AFTER DELETE ON dids FOR EACH ROW
            WHEN (OLD.id >> 48 = 0 AND OLD.state <> 'abandoned') EXECUTE FUNCTION note_vacant_name();
        CREATE TRIGGER given_up AFTER UPDATE OF state ON dids FOR EACH ROW
            WHEN (OLD.id >> 48 = 0 AND OLD.state <> 'abandoned' AND NEW.state = 'abandoned') EXECUTE FUNCTION note_vacant_name();
        CREATE TRIGGER vacated AFTER DELETE ON stated_rules FOR EACH ROW
            WHEN (coalesce(OLD.did, 0) >> 48 = 0) EXECUTE FUNCTION note_vacant_name();
    END IF;
    fixed := coalesce((SELECT ids FROM directory_cells),
        CASE WHEN has_dids() OR EXISTS (SELECT FROM early_paths UNION ALL SELECT FROM stated_rules
                          UNION ALL SELECT FROM vacant_names) THEN '{0}'::integer[] END);
    IF (SELECT id FROM this_cell) = 0 AND fixed <> named_directory_cells() THEN
        RAISE check_violation USING MESSAGE = 'The cells of the directory can be named only while the catalogue is empty.';
    END IF;
    RETURN NULL;
END $$;

CREATE TRIGGER guard_names AFTER INSERT OR UPDATE OR DELETE ON cells EXECUTE FUNCTION guard_names();

-- How far each `kestrel check` has compared this cell with the directory, as a `Search`. The auditor takes it further.
CREATE TABLE stray_searches (id uuid PRIMARY KEY, wanted_at timestamptz NOT NULL, pages bigint NOT NULL, search bytea NOT NULL);
