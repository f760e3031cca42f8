-- A mark's order is stored as a held copy's, by a person of this name.
CREATE FUNCTION cause_of(cause text, person text) RETURNS text LANGUAGE sql IMMUTABLE AS $$
    SELECT CASE WHEN cause = 'held' AND person = 'scratch policy' THEN 'scratch' ELSE cause END
$$;

-- For files at stores that are marked as scratch space: whether their owners sent them there.
CREATE TABLE scratch_origins (file bigint PRIMARY KEY, sent boolean NOT NULL);
