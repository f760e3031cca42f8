-- Memberships that have ended, so that a file's history keeps the rules that were above it. Trimmed with the events.
CREATE TABLE former_parents (child bigint NOT NULL, parent bigint NOT NULL, until timestamptz NOT NULL DEFAULT now());
CREATE INDEX former_parents_child ON former_parents (child);
CREATE INDEX former_parents_until ON former_parents (until);

CREATE FUNCTION note_former_datasets() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO former_parents SELECT file, dataset FROM ended;
    RETURN NULL;
END $$;
CREATE TRIGGER ended AFTER DELETE ON contents REFERENCING OLD TABLE AS ended
    FOR EACH STATEMENT EXECUTE FUNCTION note_former_datasets();

CREATE FUNCTION note_former_containers() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO former_parents SELECT child, parent FROM ended;
    RETURN NULL;
END $$;
CREATE TRIGGER ended AFTER DELETE ON links REFERENCING OLD TABLE AS ended
    FOR EACH STATEMENT EXECUTE FUNCTION note_former_containers();
