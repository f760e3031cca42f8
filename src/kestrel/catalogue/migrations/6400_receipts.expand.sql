-- Each cell records when an API process could last have undone an erasure there.
-- The columns are new because 0.6 would take another cell's for lapsed for good, if the upgrade were taken back.
ALTER TABLE clock ADD reached_until timestamptz, ADD unreached interval NOT NULL DEFAULT '0';
UPDATE clock SET reached_until = attended_until, unreached = unattended;

CREATE FUNCTION note_receipt() RETURNS void LANGUAGE plpgsql AS $$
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
        UPDATE clock SET attended_until = reached_until, unattended = unreached
        WHERE NOT EXISTS (SELECT FROM this_cell WHERE id > 0);
    END IF;
END $$;

CREATE OR REPLACE FUNCTION note_api() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM note_receipt();
END $$;
