-- When a window ends, on the watched clock. One that is open grows with the setting, and never shrinks.
CREATE FUNCTION window_end(e erasures, length interval) RETURNS timestamptz LANGUAGE sql STABLE
RETURN greatest(e.due, greatest(e.window_from, window_restart(e.did, e.account)) + length);

ALTER TABLE rules
    ADD gained bigint,  -- When it passed to its account, in `orders_and_rights`. An older order does not end it.
    ADD came_back jsonb;  -- If an undo or a lapse stated it again: what is known of where its copies were.

CREATE FUNCTION number_gain() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.gained := nextval('orders_and_rights');
    RETURN NEW;
END $$;

CREATE TRIGGER given_away BEFORE UPDATE OF account ON rules FOR EACH ROW WHEN (OLD.account <> NEW.account)
EXECUTE FUNCTION number_gain();

-- The placements of the rules that a container's erasure has ended.
CREATE TABLE ended_placements (did bigint NOT NULL, rule uuid NOT NULL, dataset bigint NOT NULL, stores integer[] NOT NULL);
CREATE INDEX ended_placements_did ON ended_placements (did);

-- Only these keep copies on disk.
CREATE INDEX erasures_with_sources ON erasures (did) WHERE ended @? '$[*].terms.source_expression ? (@ != null)';
