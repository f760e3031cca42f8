-- What joins several databases into one catalogue.

-- The cells of a catalogue that has several. It is empty while there is one.
CREATE TABLE cells (
    id        integer PRIMARY KEY CHECK (id BETWEEN 0 AND 32767),
    servers   text NOT NULL,  -- As in a URL: HOST:PORT, with commas.
    database  text NOT NULL,
    system    text NOT NULL DEFAULT '',  -- PostgreSQL's system identifier.
    births    boolean DEFAULT false,  -- Whether new names may be born there. NULL until an added cell is first opened.
    directory boolean NOT NULL DEFAULT false  -- Whether it holds a share of the directory of names.
);
CREATE TRIGGER changed BEFORE INSERT OR UPDATE OR DELETE ON cells EXECUTE FUNCTION raise_grid_version();

-- Which of them this is, and the last revision of cell 0's grid that it has.
CREATE TABLE this_cell (
    id          integer NOT NULL,
    revision    bigint NOT NULL,
    serial_base bigint NOT NULL DEFAULT 0,  -- Where `orders_and_rights` stood when that revision came.
    -- Between these versions of the grid only the revision has changed, so no process need read the stores again.
    same_from   bigint NOT NULL DEFAULT 0,
    same_until  bigint NOT NULL DEFAULT 0,
    -- Until it has been mended after a restore: the cells that go back together, and the time of day that it reached.
    restored_with integer[],
    restored_to   timestamptz
);
CREATE TRIGGER changed BEFORE UPDATE OF id, revision ON this_cell EXECUTE FUNCTION raise_grid_version();

-- The crossings that this cell has led and committed, until each of their other cells is known to have committed too.
CREATE TABLE verdicts (
    id       uuid PRIMARY KEY,
    cells    integer[] NOT NULL,
    subjects bigint[] NOT NULL  -- The collections that it changed.
) WITH (autovacuum_vacuum_cost_delay = 0, autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 1000,
    vacuum_truncate = false);

-- In cell 0: what each other cell's steward last passed on to the API processes, as a `Bulletin`.
CREATE TABLE bulletins (cell integer PRIMARY KEY, posted_at timestamptz NOT NULL, news bytea NOT NULL) WITH (fillfactor = 20);

-- In cell 0: what each cell last said of its births and its size, as a `Load`. It only guides where names are born.
CREATE TABLE cell_loads (cell integer PRIMARY KEY, seen_at timestamptz NOT NULL, load jsonb NOT NULL) WITH (fillfactor = 50);
