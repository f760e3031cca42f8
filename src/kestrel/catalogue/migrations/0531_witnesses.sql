DELETE FROM settings WHERE key = 'deletion.earlier_reading';

-- What Kestrel wrote at a store and listed after this was checked after a look at the marker that the store has now.
ALTER TABLE stores ADD marker_since timestamptz;
UPDATE stores SET marker_since = catalogue_now() WHERE marker IS NOT NULL;

CREATE FUNCTION date_marker() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.marker_since := CASE WHEN NEW.marker IS NOT NULL THEN catalogue_clock() END;
    RETURN NEW;
END $$;

CREATE TRIGGER marked BEFORE UPDATE ON stores FOR EACH ROW
WHEN ((NEW.marker, NEW.url, NEW.kind) IS DISTINCT FROM (OLD.marker, OLD.url, OLD.kind)) EXECUTE FUNCTION date_marker();

-- How many copies within a store each verifier and reaper may be making. Together they keep within the store's share.
CREATE TABLE scratch_loans (
    store  integer NOT NULL,
    holder bigint NOT NULL,
    slots  integer NOT NULL,
    until  timestamptz NOT NULL,
    PRIMARY KEY (store, holder)
);
