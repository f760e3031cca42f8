ALTER TABLE early_paths
    ADD COLUMN path text,
    ADD COLUMN compared bigint,
    ADD COLUMN equal boolean NOT NULL DEFAULT false;

-- The table has about a day's paths. Each is now looked at until it is seen empty.
UPDATE early_paths SET due = expires_at WHERE due IS NULL;
DROP INDEX early_paths_expires_at_idx;

-- A refused registration had ordered their deletion.
DELETE FROM loose_paths l USING early_paths e
WHERE l.store = e.store AND substring(l.path FROM '[0-9a-f]+-[0-9a-f]{16}$') = to_hex(e.file) || '-' || lpad(to_hex(e.incarnation), 16, '0');

CREATE OR REPLACE FUNCTION refuse_unwon() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    here integer := (SELECT id FROM this_cell);
    made text[];
    unwon text;
BEGIN
    IF TG_TABLE_NAME = 'dids' THEN
        made := ARRAY(SELECT scope || ':' || name FROM born WHERE kind = 'file' OR id >> 48 = here);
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
