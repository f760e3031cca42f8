-- The primary's clock has been set back, or a server with an earlier clock has taken over. Heartbeats show it, since
-- every process that writes a time also beats.
CREATE TABLE setbacks (
    reading    timestamptz NOT NULL,  -- What the clock said before.
    noticed_at timestamptz NOT NULL DEFAULT clock_timestamp()
);

CREATE FUNCTION note_setback() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO setbacks VALUES (OLD.seen_at);
    RETURN NULL;
END $$;

CREATE TRIGGER set_back AFTER UPDATE OR DELETE ON workers FOR EACH ROW
WHEN (OLD.seen_at > clock_timestamp() + '10 seconds') EXECUTE FUNCTION note_setback();

-- The clock as an expirer last read it. Time that no expirer saw pass does not count towards undo windows.
CREATE TABLE clock (reading timestamptz NOT NULL);
INSERT INTO clock VALUES (now());
