ALTER TABLE early_paths
    ADD COLUMN path text,
    ADD COLUMN compared bigint,
    ADD COLUMN equal boolean NOT NULL DEFAULT false;

DROP INDEX early_paths_expires_at_idx;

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
