-- The catalogue keeps its own time, and every stored moment is by that, but for those of sign-in, signing keys, backups,
-- restores, downtimes and the times that dumps claim. It runs with the time of day while some process reads it every
-- few seconds. A longer step of the time of day, be it an outage, a wrong clock or another primary's, counts as ten
-- seconds, and a step back as none. It starts level with the time of day, so only the undo windows' stamps change.
UPDATE erasures SET window_from = window_from + (SELECT unwatched()),
    due = CASE stage WHEN 'window' THEN greatest(due + (SELECT unwatched()), dated) ELSE due END
WHERE stage = 'window' OR window_from IS NOT NULL;
UPDATE window_restarts SET at = at + (SELECT unwatched());
UPDATE rights_given SET at = at + (SELECT unwatched()) WHERE at IS NOT NULL;
UPDATE clock SET restarted = restarted + unwatched(), reading = now();

ALTER TABLE clock ADD moment timestamptz;  -- The catalogue's time when the time of day was `reading`.
UPDATE clock SET moment = reading;
ALTER TABLE clock ALTER moment SET NOT NULL;

-- At that moment of the catalogue's, the time of day went on from `wall`. So a stamp is shown as it was when it was made.
CREATE TABLE clock_gaps (
    id     bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    moment timestamptz NOT NULL,
    wall   timestamptz NOT NULL
);
CREATE TRIGGER changed AFTER INSERT ON clock_gaps FOR EACH STATEMENT EXECUTE FUNCTION raise_grid_version();

CREATE FUNCTION wall_now() RETURNS timestamptz LANGUAGE sql STABLE RETURN now();
CREATE FUNCTION wall_clock() RETURNS timestamptz LANGUAGE sql RETURN clock_timestamp();

-- How much of a step of the time of day counts.
CREATE FUNCTION time_counted(step interval) RETURNS interval LANGUAGE sql IMMUTABLE
RETURN least(greatest(step, '0'), '10 seconds');

-- In the place of clock_timestamp().
CREATE FUNCTION catalogue_clock() RETURNS timestamptz LANGUAGE plpgsql AS $$
BEGIN
    RETURN (SELECT moment + time_counted(clock_timestamp() - reading) FROM clock);
END $$;

CREATE FUNCTION first_catalogue_now() RETURNS timestamptz LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN set_config('kestrel.now', to_json(catalogue_clock()) #>> '{}', true);
END $$;

-- In the place of now(): the catalogue's time when the transaction first asked. It is inlined, and reads no table again.
CREATE FUNCTION catalogue_now() RETURNS timestamptz LANGUAGE sql STABLE
RETURN coalesce(nullif(current_setting('kestrel.now', true), '')::timestamptz, first_catalogue_now());

-- Reads the clock so that it goes on. It waits for no other transaction, and must have one of its own.
CREATE FUNCTION keep_time() RETURNS timestamptz LANGUAGE plpgsql AS $$
DECLARE
    last clock;
    wall timestamptz;
    step interval;
BEGIN
    SELECT * INTO last FROM clock WHERE clock_timestamp() - reading NOT BETWEEN '0' AND '2 seconds' FOR UPDATE SKIP LOCKED;
    IF FOUND THEN
        PERFORM set_config('synchronous_commit', 'off', true);
        wall := clock_timestamp();
        step := time_counted(wall - last.reading);
        IF step <> wall - last.reading THEN
            PERFORM FROM grid_version FOR UPDATE SKIP LOCKED;
            IF NOT FOUND THEN
                RETURN catalogue_clock();
            END IF;
            INSERT INTO clock_gaps (moment, wall) VALUES (last.moment + step, wall);
        END IF;
        UPDATE clock SET reading = wall, moment = last.moment + step;
    END IF;
    RETURN catalogue_clock();
END $$;

CREATE OR REPLACE FUNCTION window_end(e erasures, length interval) RETURNS timestamptz LANGUAGE sql STABLE
RETURN greatest(e.due, greatest(e.window_from, window_restart(e.did, e.account)) + length);

DROP TRIGGER set_back ON workers;
DROP FUNCTION note_setback;
DROP TABLE setbacks, trusted_clocks;

-- Every default, view and function that read the time of day or the windows' clock.
DO $$
DECLARE
    reads constant text := '\m(now|watched_now|statement_timestamp)\(\)';
    definition text;
BEGIN
    FOR definition IN
        SELECT format('ALTER TABLE %s ALTER %I SET DEFAULT %s', adrelid::regclass, attname, pg_get_expr(adbin, adrelid))
        FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) JOIN pg_class c ON c.oid = adrelid
        WHERE relnamespace = current_schema()::regnamespace AND relname NOT IN ('backups', 'restores', 'signing_keys')
        UNION ALL
        SELECT format('CREATE OR REPLACE VIEW %s AS %s', oid::regclass, pg_get_viewdef(oid))
        FROM pg_class WHERE relnamespace = current_schema()::regnamespace AND relkind = 'v'
        UNION ALL
        SELECT pg_get_functiondef(oid) FROM pg_proc
        WHERE pronamespace = current_schema()::regnamespace AND prokind = 'f'
            AND proname NOT IN ('wall_now', 'watched_now', 'unwatched')
    LOOP
        IF definition ~ reads THEN
            EXECUTE regexp_replace(definition, reads, 'catalogue_now()', 'g');
        END IF;
    END LOOP;
END $$;

DROP FUNCTION watched_now, unwatched;
ALTER TABLE clock DROP gaps;
ALTER TABLE erasures DROP dated;
ALTER TABLE rules DROP end_given_at, DROP clause_ends_given_at;
