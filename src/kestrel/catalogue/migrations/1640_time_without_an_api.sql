-- Time in which no API process runs counts towards no wait, since nobody could undo or extend anything.
ALTER TABLE clock ADD attended_until timestamptz, ADD unattended interval NOT NULL DEFAULT '0';
UPDATE clock SET attended_until = catalogue_now() + interval '10 seconds'
WHERE NOT EXISTS (SELECT FROM this_cell WHERE id > 0) AND EXISTS (SELECT FROM accounts)
    AND (EXISTS (SELECT FROM erasures) OR EXISTS (SELECT FROM rules WHERE erases AND NOT ended) OR EXISTS (SELECT FROM cells WHERE id > 0));

-- An API process's heartbeat in cell 0. As of any outage, the first ten seconds count.
CREATE FUNCTION note_api() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    last timestamptz;
BEGIN
    SELECT attended_until INTO last FROM clock
    WHERE attended_until > catalogue_now() + interval '9 seconds' IS NOT TRUE FOR UPDATE SKIP LOCKED;
    IF FOUND THEN
        PERFORM set_config('synchronous_commit', 'off', true);
        IF last < catalogue_now() THEN
            INSERT INTO silences VALUES (0, tstzrange(last, catalogue_now()));
        END IF;
        UPDATE clock SET attended_until = catalogue_now() + interval '10 seconds',
            unattended = unattended + greatest('0', catalogue_now() - last);
    END IF;
END $$;
