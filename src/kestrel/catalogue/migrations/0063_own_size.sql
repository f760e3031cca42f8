-- Indexes with which rare work reads only what it concerns. A condition that is always true, such as `part > 0`, keeps
-- an index from the statements that do not repeat it: on an empty table their pinned plans might choose it wrongly.

CREATE INDEX counters_present_at ON counters (part, subject) WHERE kind = 'present' AND part > 0;
CREATE INDEX claimed_paths_at ON claimed_paths (store) WHERE store > 0;
CREATE INDEX placements_at ON placements USING gin (stores) WITH (gin_pending_list_limit = 256);
CREATE INDEX dids_collections_of ON dids (owner) WHERE kind <> 'file' AND owner > 0;
CREATE INDEX dids_guid ON dids (guid) WHERE guid IS NOT NULL;

CREATE EXTENSION IF NOT EXISTS pg_trgm;
CREATE INDEX dids_collection_text ON dids USING gin (name gin_trgm_ops) WITH (gin_pending_list_limit = 256)
WHERE kind <> 'file';

-- Only the planner can tell from the pattern whether that index helps, and only a bitmap scan can read it.
CREATE FUNCTION collections_like(of_scope text, pattern text, most integer) RETURNS SETOF bigint LANGUAGE plpgsql STABLE
SET plan_cache_mode = force_custom_plan SET enable_bitmapscan = on AS $$
BEGIN
    RETURN QUERY SELECT id FROM (
        SELECT id, state FROM dids WHERE kind <> 'file' AND (of_scope IS NULL OR scope = of_scope) AND name ILIKE pattern OFFSET 0) d
    WHERE state = 'registered' ORDER BY id DESC LIMIT most;
END $$;

-- `rules.stores`, turned round. An index on the array could not be read in pages.
CREATE TABLE store_rules (rule bigint NOT NULL, store integer NOT NULL, PRIMARY KEY (store, rule));
INSERT INTO store_rules SELECT DISTINCT id, unnest(stores) FROM rules;
CREATE INDEX rules_spread ON rules (id) WHERE stores IS NULL;

CREATE FUNCTION list_new_rules() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO store_rules SELECT DISTINCT id, unnest(stores) FROM added;
    RETURN NULL;
END $$;

CREATE FUNCTION relist_rule() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    DELETE FROM store_rules WHERE store = ANY(OLD.stores) AND rule = OLD.id;
    IF NEW.stores IS NOT NULL THEN
        INSERT INTO store_rules SELECT DISTINCT NEW.id, unnest(NEW.stores);
    END IF;
    RETURN NULL;
END $$;

CREATE TRIGGER stated AFTER INSERT ON rules REFERENCING NEW TABLE AS added EXECUTE FUNCTION list_new_rules();
CREATE TRIGGER moved AFTER UPDATE OF stores ON rules FOR EACH ROW WHEN (OLD.stores IS DISTINCT FROM NEW.stores)
EXECUTE FUNCTION relist_rule();
CREATE TRIGGER dropped AFTER DELETE ON rules FOR EACH ROW EXECUTE FUNCTION relist_rule();
