-- Undo windows run on a clock that stands still while no expirer watches it, and that ignores jumps. So an outage changes
-- one row, however many windows are open. On that clock are `window_restarts.at`, `rights_given.at`,
-- `erasures.window_from`, and `erasures.due` in the stage 'window'. It starts level with the wall clock.
ALTER TABLE clock
    ADD gaps interval NOT NULL DEFAULT '0',  -- The sum of those up to the reading.
    ADD restarted timestamptz;  -- When all windows last started anew.

-- By how much the wall clock is ahead. It counts a gap that is still open, and is in seconds, since days vary in length.
CREATE FUNCTION unwatched() RETURNS interval LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT gaps + make_interval(secs => CASE WHEN abs(gap) > 60 THEN gap ELSE 0 END)
            FROM clock, LATERAL (SELECT extract(epoch FROM now() - reading) AS gap) since);
END $$;

CREATE FUNCTION watched_now() RETURNS timestamptz LANGUAGE sql STABLE RETURN now() - unwatched();

ALTER TABLE window_restarts ALTER at SET DEFAULT watched_now();

-- What an account gains may have held up any of its erasures unseen.
ALTER TABLE rights_given ADD at timestamptz;

CREATE FUNCTION date_right() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.at := watched_now();
    RETURN NEW;
END $$;

CREATE TRIGGER gained BEFORE INSERT OR UPDATE OF serial ON rights_given FOR EACH ROW
WHEN (NEW.kind NOT IN ('active', 'admin')) EXECUTE FUNCTION date_right();

-- The last thing that started anew the window of this DID's erasure, which is in this account's name.
CREATE FUNCTION window_restart(bigint, integer) RETURNS timestamptz LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN greatest(window_restart($1), (SELECT max(at) FROM rights_given WHERE account = $2), (SELECT restarted FROM clock));
END $$;

-- Migration 0008 took from the history what had restarted the windows of 0.1, but not the releases of their files.
INSERT INTO window_restarts (did, at)
SELECT did, at FROM events
WHERE EXISTS (SELECT FROM erasures WHERE stage >= 'window' AND serial = 0)
    AND at > (SELECT min(asked_at) FROM erasures WHERE stage >= 'window' AND serial = 0)
    AND kind IN ('rule.removed', 'rule.expired', 'content.detached') AND (SELECT kind FROM dids WHERE id = did) = 'file';
