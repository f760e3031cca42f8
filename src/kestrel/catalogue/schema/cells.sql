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
    restored_to   timestamptz,
    readdressed   bigint NOT NULL DEFAULT 0,  -- `Plan.readdressed` of the plan that last set `cells.servers` here.
    -- Random for each revision, since a cell 0 that has gone back gives their numbers out again.
    mark    bigint NOT NULL DEFAULT 0,
    follows bigint NOT NULL DEFAULT 0  -- In cell 0, the mark before.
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
CREATE TABLE bulletins (cell integer PRIMARY KEY, posted_at timestamptz NOT NULL, news bytea NOT NULL, head text) WITH (fillfactor = 20);

-- In cell 0: what each cell last said of its births and its size, as a `Load`. It only guides where names are born.
CREATE TABLE cell_loads (cell integer PRIMARY KEY, seen_at timestamptz NOT NULL, load jsonb NOT NULL) WITH (fillfactor = 50);

-- What this cell last heard of each other one that its data's owners need. See docs/clocks.md.
CREATE TABLE hearings (
    cell      integer PRIMARY KEY,
    at        timestamptz NOT NULL,  -- When it last answered.
    away      boolean NOT NULL,  -- It has since failed to, or its grid and this one's have kept differing.
    uncounted interval,  -- How far its clock was behind the time of day.
    revision  bigint NOT NULL  -- The later of the two cells' at the last try.
);

-- When those cells were away, by this one's clock. Its own time without a receipt counts as cell 0's.
CREATE TABLE silences (cell integer NOT NULL, span tstzrange NOT NULL);
CREATE INDEX silences_end ON silences (upper(span));

-- An API process could have undone an erasure here. As of any outage, the first ten seconds count.
CREATE FUNCTION note_receipt() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    last timestamptz;
BEGIN
    SELECT reached_until INTO last FROM clock
    WHERE reached_until > catalogue_now() + interval '9 seconds' IS NOT TRUE FOR UPDATE SKIP LOCKED;
    IF FOUND THEN
        PERFORM set_config('synchronous_commit', 'off', true);
        IF last < catalogue_now() THEN
            INSERT INTO silences VALUES (0, tstzrange(last, catalogue_now()));
        END IF;
        UPDATE clock SET reached_until = catalogue_now() + interval '10 seconds',
            unreached = unreached + greatest('0', catalogue_now() - last);
    END IF;
END $$;

-- Whether a call about this DID, made at its home, may need that cell.
CREATE FUNCTION needs_cell(bigint, integer) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN $2 = 0 OR EXISTS (SELECT FROM cells WHERE id = $2 AND directory)
        OR EXISTS (SELECT FROM parts WHERE (collection, cell) = ($1, $2));
END $$;

-- The time since that moment in which any such cell was away.
CREATE FUNCTION time_lost(bigint, timestamptz) RETURNS interval LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT coalesce(sum(upper(lost) - lower(lost)), '0') FROM unnest((
        SELECT range_agg(span * tstzrange($2, NULL)) FROM silences WHERE upper(span) > $2 AND needs_cell($1, cell))) lost);
END $$;
