CREATE OR REPLACE FUNCTION note_receipt() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    last timestamptz;
BEGIN
    SELECT reached_until INTO last FROM clock
    WHERE reached_until > catalogue_now() + interval '9 seconds' IS NOT TRUE FOR UPDATE SKIP LOCKED;
    IF FOUND THEN
        PERFORM set_config('synchronous_commit', 'off', true);
        IF last < catalogue_now() THEN
            INSERT INTO silences VALUES (0, tstzrange(last, catalogue_now()));
        END IF;
        UPDATE clock SET reached_until = catalogue_now() + interval '10 seconds',
            unreached = unreached + greatest('0', catalogue_now() - last);
    END IF;
END $$;

DROP FUNCTION note_api();
ALTER TABLE clock DROP attended_until, DROP unattended;
