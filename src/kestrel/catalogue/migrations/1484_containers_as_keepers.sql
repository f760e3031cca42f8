CREATE OR REPLACE FUNCTION doubt_keeper() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    subject bigint := coalesce(OLD.did, NEW.did);
BEGIN
    INSERT INTO keeper_doubts (file) VALUES (subject);
    INSERT INTO keeper_walks (dataset) SELECT subject
    WHERE EXISTS (SELECT FROM links WHERE child = subject AND (SELECT monotonic FROM collections WHERE id = parent));
    RETURN NULL;
END $$;

-- A part gets it as it is in the end.
CREATE TRIGGER begins_waiting AFTER INSERT ON erasures FOR EACH ROW WHEN (NEW.stage::text = 'waiting') EXECUTE FUNCTION doubt_keeper();

-- The members of a container whose erasures it holds up. Its account pays for their files.
CREATE FUNCTION waiting_in(container bigint) RETURNS SETOF bigint LANGUAGE sql STABLE AS $$
    SELECT child FROM links WHERE parent = container AND (SELECT monotonic FROM collections WHERE id = container)
        AND (SELECT stage FROM erasures WHERE did = child) = 'waiting'
$$;

CREATE FUNCTION doubt_keepers_within() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO keeper_walks (dataset) SELECT waiting_in(NEW.id);
    RETURN NULL;
END $$;

CREATE TRIGGER made_monotonic AFTER UPDATE ON collections FOR EACH ROW WHEN (NEW.monotonic AND NOT OLD.monotonic)
EXECUTE FUNCTION doubt_keepers_within();

CREATE FUNCTION doubt_keepers_of_members() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO keeper_walks (dataset)
    SELECT DISTINCT child FROM changed WHERE (SELECT stage FROM erasures WHERE did = child) = 'waiting';
    RETURN NULL;
END $$;

CREATE TRIGGER holds_up AFTER INSERT ON links REFERENCING NEW TABLE AS changed
FOR EACH STATEMENT EXECUTE FUNCTION doubt_keepers_of_members();

CREATE TRIGGER lets_go AFTER DELETE ON links REFERENCING OLD TABLE AS changed
FOR EACH STATEMENT EXECUTE FUNCTION doubt_keepers_of_members();

INSERT INTO keeper_walks (dataset) SELECT did FROM erasures WHERE stage::text = 'waiting'
    AND EXISTS (SELECT FROM links WHERE child = did AND (SELECT monotonic FROM collections WHERE id = parent));
