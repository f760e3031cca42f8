-- The directory's claims can be packed too.

CREATE TABLE directory_runs (
    up_to bigint PRIMARY KEY,  -- The run's greatest key.
    keys  bigint[] STORAGE MAIN COMPRESSION lz4 NOT NULL,
    cells integer[] STORAGE MAIN COMPRESSION lz4 NOT NULL
) WITH (toast_tuple_target = 128, autovacuum_vacuum_scale_factor = 0.02);

CREATE FUNCTION packed_claim(wanted bigint) RETURNS TABLE (cell integer) LANGUAGE sql STABLE AS $$
    SELECT cells[array_position(keys, wanted)] FROM directory_runs WHERE up_to >= wanted ORDER BY up_to LIMIT 1
$$;

CREATE FUNCTION claimed_cell(wanted bigint) RETURNS TABLE (cell integer) LANGUAGE sql STABLE AS $$
    SELECT coalesce((SELECT cell FROM directory WHERE key = wanted), (SELECT cell FROM packed_claim(wanted)))
$$;

CREATE FUNCTION drop_second_claims() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    DELETE FROM directory WHERE key = ANY(ARRAY(SELECT key FROM born, packed_claim(key) p WHERE p.cell IS NOT NULL));
    RETURN NULL;
END $$;

CREATE TRIGGER unpacked AFTER INSERT ON directory REFERENCING NEW TABLE AS born EXECUTE FUNCTION drop_second_claims();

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

CREATE OR REPLACE FUNCTION ask_directory(keys bigint[], scopes text[], names text[], wishes integer[]) RETURNS integer[]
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
