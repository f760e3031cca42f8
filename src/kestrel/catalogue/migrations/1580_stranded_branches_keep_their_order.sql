-- The feed stops before the place that a stranded branch's events will get.
ALTER TABLE stranded ADD place xid8, ADD next_place xid8 NOT NULL DEFAULT pg_current_xact_id();
UPDATE stranded SET place = CASE WHEN passed THEN next_place ELSE tx END;

CREATE OR REPLACE FUNCTION feed_horizon() RETURNS xid8 LANGUAGE sql STABLE
RETURN least(pg_snapshot_xmax(pg_current_snapshot()), (SELECT min(place) FROM stranded), (
    SELECT min(running) FROM pg_snapshot_xip(pg_current_snapshot()) running WHERE running NOT IN (SELECT tx FROM stranded)));

ALTER TABLE stranded ALTER place SET NOT NULL, DROP passed;
