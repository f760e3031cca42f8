-- A collection is found at its home, and not in its parts.
CREATE OR REPLACE FUNCTION collections_like(of_scope text, pattern text, most integer) RETURNS SETOF bigint LANGUAGE plpgsql STABLE
SET plan_cache_mode = force_custom_plan SET enable_bitmapscan = on AS $$
BEGIN
    RETURN QUERY SELECT id FROM (
        SELECT id, state FROM dids WHERE kind <> 'file' AND (of_scope IS NULL OR scope = of_scope) AND name ILIKE pattern OFFSET 0) d
    WHERE state = 'registered' AND id >> 48 = (SELECT id FROM this_cell) ORDER BY id DESC LIMIT most;
END $$;
