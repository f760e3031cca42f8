-- Invariant: a collection's row has its totals in this cell, or it is in `resized`. A container's are NULL.
CREATE TABLE collection_sizes (collection bigint PRIMARY KEY, scope text NOT NULL, files numeric, bytes numeric);
CREATE INDEX collection_sizes_files ON collection_sizes (scope, files);
CREATE INDEX collection_sizes_bytes ON collection_sizes (scope, bytes);

CREATE TABLE resized (collection bigint NOT NULL) WITH (autovacuum_vacuum_cost_delay = 0,
    autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 10000, vacuum_truncate = false);
CREATE INDEX resized_collection ON resized (collection);

CREATE FUNCTION note_resized() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF TG_TABLE_NAME = 'collections' THEN
        INSERT INTO resized SELECT id FROM made;
    ELSE
        INSERT INTO resized VALUES (coalesce(NEW.subject, OLD.subject));
    END IF;
    RETURN NULL;
END $$;

CREATE TRIGGER sized AFTER INSERT ON collections REFERENCING NEW TABLE AS made EXECUTE FUNCTION note_resized();
CREATE TRIGGER resized AFTER INSERT OR UPDATE ON counters FOR EACH ROW WHEN (NEW.kind = 'content') EXECUTE FUNCTION note_resized();
CREATE TRIGGER emptied AFTER DELETE ON counters FOR EACH ROW WHEN (OLD.kind = 'content') EXECUTE FUNCTION note_resized();
