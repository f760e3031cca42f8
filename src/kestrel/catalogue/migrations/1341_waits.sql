-- A wait leaves out the outages of other cells, and a window keeps the length with which it began.
ALTER TABLE rules ADD timed_at timestamptz NOT NULL DEFAULT catalogue_now();
ALTER TABLE erasures ADD timed_at timestamptz NOT NULL DEFAULT catalogue_now();
UPDATE erasures SET displaced = displaced || jsonb_build_object('timed_at', timed_at) WHERE displaced IS NOT NULL;
DROP FUNCTION window_end, window_restart(bigint, integer), window_restart(bigint);

-- What this cell last heard of each other one that its data's owners need. See docs/clocks.md.
CREATE TABLE hearings (
    cell      integer PRIMARY KEY,
    at        timestamptz NOT NULL,  -- When it last answered.
    away      boolean NOT NULL,  -- It has since failed to, or its grid and this one's have kept differing.
    uncounted interval,  -- How far its clock was behind the time of day.
    revision  bigint NOT NULL  -- The later of the two cells' at the last try.
);

-- When those cells were away, by this one's clock.
CREATE TABLE silences (cell integer NOT NULL, span tstzrange NOT NULL);
CREATE INDEX silences_end ON silences (upper(span));

-- Whether a call about this DID, made at its home, may need that cell.
CREATE FUNCTION needs_cell(bigint, integer) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN $2 = 0 OR EXISTS (SELECT FROM cells WHERE id = $2 AND directory)
        OR EXISTS (SELECT FROM parts WHERE (collection, cell) = ($1, $2));
END $$;

-- The time since that moment in which any such cell was away.
CREATE FUNCTION time_lost(bigint, timestamptz) RETURNS interval LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT coalesce(sum(upper(lost) - lower(lost)), '0') FROM unnest((
        SELECT range_agg(span * tstzrange($2, NULL)) FROM silences WHERE upper(span) > $2 AND needs_cell($1, cell))) lost);
END $$;

-- The values of `erasure.window` that were lowered. Each holds for the windows that began until then.
CREATE TABLE former_windows (length interval NOT NULL, until timestamptz NOT NULL DEFAULT catalogue_clock());

-- When a window on this DID that began at that moment ends, if the setting is now as given.
CREATE FUNCTION window_after(bigint, timestamptz, interval) RETURNS timestamptz LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN $2 + greatest($3, (SELECT max(length) FROM former_windows WHERE until >= $2)) + time_lost($1, $2);
END $$;

-- Under each length that windows have had, the last thing that started this erasure's anew.
CREATE FUNCTION restarts_of(e erasures, setting interval) RETURNS TABLE (start timestamptz, length interval)
LANGUAGE plpgsql STABLE ROWS 2 AS $$
BEGIN
    RETURN QUERY SELECT greatest(
        (SELECT max((SELECT max(at) FROM window_restarts WHERE did = up.ancestor AND at <= w.until))
         FROM above(e.did || ARRAY(SELECT dataset FROM contents WHERE file = e.did)) up),
        (SELECT max(at) FROM rights_given WHERE account = e.account AND at <= w.until),
        (SELECT restarted FROM clock WHERE restarted <= w.until)), w.length
    FROM (TABLE former_windows UNION ALL SELECT setting, 'infinity') w;
END $$;

-- When a window ends. One that is open grows with the setting, and never shrinks.
CREATE FUNCTION window_end(e erasures, setting interval) RETURNS timestamptz LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN greatest(e.due + time_lost(e.did, e.timed_at), window_after(e.did, e.window_from, setting),
        (SELECT max(window_after(e.did, start, setting)) FROM restarts_of(e, setting)
         WHERE start > coalesce(e.window_from, '-infinity')));
END $$;

CREATE INDEX parts_cell ON parts (cell, collection);
