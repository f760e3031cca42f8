-- The migrations that were applied, and the catalogue's clock.

CREATE TABLE migrations (name text PRIMARY KEY, additive boolean, applied_at timestamptz);

-- The catalogue's time runs with the time of day while some process reads it every few seconds. See docs/clocks.md.
CREATE TABLE clock (
    reading   timestamptz NOT NULL,
    restarted timestamptz,  -- When all windows last started anew.
    moment    timestamptz NOT NULL,  -- The catalogue's time when the time of day was `reading`.
    counted   interval NOT NULL DEFAULT '0',  -- The sum of `time_counted` until then.
    gained    interval NOT NULL DEFAULT '0',  -- How much of that never passed, by the processes' steady clocks.
    repaid    interval NOT NULL DEFAULT '0',  -- How much has been left out of `moment` for it.
    pace      float8 NOT NULL DEFAULT 1,  -- Until the next reading.
    reached_until timestamptz,  -- When the last receipt of an API process runs out. Null before the first.
    unreached interval NOT NULL DEFAULT '0'  -- For how long there was none, in all.
);

-- At that moment of the catalogue's, the time of day went on from `wall`. So a stamp is shown as it was when it was made.
CREATE TABLE clock_gaps (
    id     bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    moment timestamptz NOT NULL,
    wall   timestamptz NOT NULL
);

-- How much of a step of the time of day counts.
CREATE FUNCTION time_counted(step interval) RETURNS interval LANGUAGE sql IMMUTABLE
RETURN least(greatest(step, '0'), '10 seconds');

-- In the place of clock_timestamp().
CREATE FUNCTION catalogue_clock() RETURNS timestamptz LANGUAGE plpgsql AS $$
BEGIN
    RETURN (SELECT moment + time_counted(wall_clock() - reading) * pace FROM clock);
END $$;

CREATE FUNCTION raise_grid_version() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    -- Drawn from the clock, so that a version lost in a failover or restore is not given to another change.
    UPDATE grid_version SET version = greatest(version + 1, (extract(epoch FROM clock_timestamp()) * 1e6)::bigint);
    RETURN NULL;
END $$;

CREATE TRIGGER changed AFTER INSERT ON clock_gaps FOR EACH STATEMENT EXECUTE FUNCTION raise_grid_version();
