-- The cells of a catalogue that has several. It is empty while there is one.
CREATE TABLE cells (
    id        integer PRIMARY KEY CHECK (id BETWEEN 0 AND 32767),
    servers   text NOT NULL,  -- As in a URL: HOST:PORT, with commas.
    database  text NOT NULL,
    system    text NOT NULL DEFAULT '',  -- PostgreSQL's system identifier.
    births    boolean NOT NULL DEFAULT false,  -- Whether new names may be born there.
    directory boolean NOT NULL DEFAULT false  -- Whether it holds a share of the directory of names.
);
CREATE TRIGGER changed BEFORE INSERT OR UPDATE OR DELETE ON cells EXECUTE FUNCTION raise_grid_version();

-- Which of them this is, and the last revision of cell 0's grid that it has.
CREATE TABLE this_cell (id integer NOT NULL, revision bigint NOT NULL);
CREATE TRIGGER changed BEFORE UPDATE ON this_cell EXECUTE FUNCTION raise_grid_version();

-- The crossings that this cell has led and committed, until each of their other cells is known to have committed too.
CREATE TABLE verdicts (
    id       uuid PRIMARY KEY,
    cells    integer[] NOT NULL,
    subjects bigint[] NOT NULL  -- The collections that it changed.
) WITH (autovacuum_vacuum_cost_delay = 0, autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 1000,
    vacuum_truncate = false);

INSERT INTO this_cell VALUES (0, 0);

-- A prepared transaction keeps its share of an account's lock, and has no connection.
CREATE OR REPLACE FUNCTION confirm_charges(charged jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    parts bigint := 8 * (current_setting('max_connections')::bigint + current_setting('max_prepared_transactions')::bigint);
    sharing integer[];
BEGIN
    SELECT coalesce(array_agg(account) FILTER (WHERE small), '{}') INTO sharing FROM (
        SELECT account, small,
            CASE WHEN small THEN pg_advisory_xact_lock_shared(4, account) ELSE pg_advisory_xact_lock(4, account) END
        FROM (SELECT c.account, bool_and(roomy AND coalesce(added <= l.bytes / parts, true)) AS small
              FROM jsonb_to_recordset(charged) c (account integer, expression text, roomy boolean, added bigint)
              LEFT JOIN limits l ON (l.account, l.expression) = (c.account, c.expression)
              GROUP BY 1 ORDER BY 1 OFFSET 0) sorted OFFSET 0) locked;
    IF EXISTS (
        SELECT FROM jsonb_to_recordset(charged)
                c (account integer, expression text, stores integer[], with_held boolean, known text[], added bigint, excess bigint),
            LATERAL (SELECT bool_and(l.expression = ANY(known)) AND bool_or(l.expression = c.expression) AS unchanged,
                         min(bytes) FILTER (WHERE l.expression = c.expression) AS most
                     FROM limits l WHERE l.account = c.account) own
        WHERE unchanged IS NOT TRUE OR c.account = ANY(sharing) AND added > most / parts
            OR most - CASE WHEN c.account = ANY(sharing) THEN most / 8 ELSE 0 END < (
                SELECT sum(bytes) - coalesce(excess, 0) FROM charges_of(c.account, stores IS NULL, with_held)
                WHERE stores IS NULL OR store = ANY(stores)))
    THEN
        RAISE serialization_failure USING MESSAGE = 'another change took the quota first';
    END IF;
END $$;
