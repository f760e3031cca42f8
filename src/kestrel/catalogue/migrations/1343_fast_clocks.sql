-- The catalogue's clock gives back what the time of day has gained.
ALTER TABLE clock ADD counted interval NOT NULL DEFAULT '0', ADD gained interval NOT NULL DEFAULT '0',
    ADD repaid interval NOT NULL DEFAULT '0', ADD pace float8 NOT NULL DEFAULT 1;

CREATE OR REPLACE FUNCTION catalogue_clock() RETURNS timestamptz LANGUAGE plpgsql AS $$
BEGIN
    RETURN (SELECT moment + time_counted(wall_clock() - reading) * pace FROM clock);
END $$;

CREATE OR REPLACE FUNCTION keep_time() RETURNS timestamptz LANGUAGE plpgsql AS $$
DECLARE
    last clock;
    wall timestamptz;
    whole interval;
    step interval;
    owed float8;
BEGIN
    SELECT * INTO last FROM clock WHERE wall_clock() - reading NOT BETWEEN '0' AND '2 seconds' FOR UPDATE SKIP LOCKED;
    IF FOUND THEN
        PERFORM set_config('synchronous_commit', 'off', true);
        wall := wall_clock();
        whole := time_counted(wall - last.reading);
        step := whole * last.pace;
        IF step <> wall - last.reading THEN
            PERFORM FROM grid_version FOR UPDATE SKIP LOCKED;
            IF NOT FOUND THEN
                RETURN catalogue_clock();
            END IF;
            INSERT INTO clock_gaps (moment, wall) VALUES (last.moment + step, wall);
        END IF;
        -- One jump's gain is let be. Beyond that it runs the slower the more it owes, and never stands or goes back.
        owed := extract(epoch FROM last.gained - last.repaid - (whole - step));
        UPDATE clock SET reading = wall, moment = last.moment + step, counted = counted + whole,
            repaid = repaid + (whole - step), pace = CASE WHEN owed > 10 THEN least(0.5, (10 / owed) ^ 2) ELSE 1 END;
    END IF;
    RETURN catalogue_clock();
END $$;
