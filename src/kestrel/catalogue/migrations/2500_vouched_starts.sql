CREATE TABLE starts (
    id      text PRIMARY KEY,
    origin  text NOT NULL,  -- Itself, or for a standby its primary's.
    awaited integer  -- A cell that has yet to vouch for it. NULL once all have.
);

CREATE VIEW this_start AS
SELECT own.id, coalesce(origin, own.id) AS origin,
    CASE WHEN origin IS NULL THEN (SELECT id FROM this_cell) ELSE awaited END AS awaited
FROM (SELECT extract(epoch FROM pg_postmaster_start_time())::text AS id) own LEFT JOIN starts USING (id);

CREATE TABLE vouchers (cell integer PRIMARY KEY, start text NOT NULL);

CREATE FUNCTION claims_stand(cells integer[], origins text[]) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_advisory_xact_lock_shared(29, 0);
    RETURN NOT EXISTS (
        SELECT FROM unnest(cells, origins) given (cell, origin) JOIN vouchers USING (cell) WHERE start <> origin);
END $$;

CREATE OR REPLACE FUNCTION ask_directory(keys bigint[], scopes text[], names text[], wishes integer[]) RETURNS integer[]
LANGUAGE plpgsql AS $$
DECLARE
    olds boolean[] := ARRAY(
        SELECT is_of_cell_0(scope, name) FROM unnest(scopes, names) WITH ORDINALITY asked (scope, name, n) ORDER BY n);
BEGIN
    IF array_remove(wishes, NULL) <> '{}' AND (SELECT awaited IS NULL FROM this_start) THEN
        -- In one order, so that two batches cannot deadlock.
        INSERT INTO directory SELECT key, wish FROM unnest(keys, wishes, olds) asked (key, wish, is_old)
        WHERE wish IS NOT NULL AND NOT is_old ORDER BY key ON CONFLICT DO NOTHING;
    END IF;
    RETURN ARRAY(
        SELECT CASE WHEN is_old THEN 0 ELSE (SELECT cell FROM directory d WHERE d.key = asked.key) END
        FROM unnest(keys, olds) WITH ORDINALITY asked (key, is_old, n) ORDER BY n);
END $$;

CREATE OR REPLACE FUNCTION fix_directory_cells(claiming boolean) RETURNS integer[] LANGUAGE plpgsql AS $$
BEGIN
    IF claiming AND NOT EXISTS (SELECT FROM directory_cells) AND (SELECT awaited IS NULL FROM this_start) THEN
        LOCK TABLE cells IN SHARE MODE;
        INSERT INTO directory_cells SELECT named_directory_cells() WHERE EXISTS (SELECT FROM cells) ON CONFLICT DO NOTHING;
    END IF;
    RETURN (SELECT ids FROM directory_cells);
END $$;
