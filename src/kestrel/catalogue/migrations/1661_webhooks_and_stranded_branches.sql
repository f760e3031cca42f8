-- The present snapshot, in which the places of stranded branches count as running: their events have yet to come.
CREATE FUNCTION feed_snapshot() RETURNS pg_snapshot LANGUAGE sql STABLE
RETURN (
    SELECT format('%s:%s:%s', pg_snapshot_xmin(present), pg_snapshot_xmax(present), array_to_string(ARRAY(
        SELECT pg_snapshot_xip(present)
        UNION SELECT ahead FROM stranded, unnest(ARRAY[place, next_place]) ahead
        WHERE pg_visible_in_snapshot(ahead, present) AND NOT pg_visible_in_snapshot(tx, present) AND ahead > tx
        ORDER BY 1), ','))::pg_snapshot
    FROM pg_current_snapshot() present);

ALTER TABLE webhooks ALTER added_in SET DEFAULT feed_snapshot();
