-- The present snapshot, in which the places of stranded branches count as running: their events have yet to come.
CREATE FUNCTION feed_snapshot() RETURNS pg_snapshot LANGUAGE sql STABLE
RETURN (
    SELECT format('%s:%s:%s', pg_snapshot_xmin(present), pg_snapshot_xmax(present), array_to_string(ARRAY(
        SELECT pg_snapshot_xip(present)
        UNION SELECT ahead FROM stranded, unnest(ARRAY[place, next_place]) ahead
        WHERE pg_visible_in_snapshot(ahead, present) AND NOT pg_visible_in_snapshot(tx, present) AND ahead > tx
        ORDER BY 1), ','))::pg_snapshot
    FROM pg_current_snapshot() present);

-- Receivers of the feed's events. Each cell sends its own, so its place goes back together with them in a restore.
CREATE TABLE webhooks (
    id            text PRIMARY KEY,
    url           text NOT NULL,
    kinds         text[] NOT NULL,  -- Kinds or nouns. None means all.
    secret        text NOT NULL,
    from_start    boolean NOT NULL,
    -- The last event that it has taken or passed over. No later one of its kinds is trimmed.
    after_tx      xid8 NOT NULL DEFAULT pg_snapshot_xmin(pg_current_snapshot()),
    after_id      bigint NOT NULL DEFAULT 0,
    -- What had committed when it was added is not sent.
    added_in      pg_snapshot DEFAULT feed_snapshot(),
    sender        bigint,  -- A worker. This only spares the receiver repeats: no promise rests on it.
    due           timestamptz NOT NULL DEFAULT '-infinity',
    failures      integer NOT NULL DEFAULT 0,  -- In a row.
    error         text,
    paused        boolean NOT NULL DEFAULT false  -- By a restore that may be a trial.
) WITH (fillfactor = 50);

CREATE FUNCTION begin_at_start() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.after_tx := '0';
    NEW.added_in := NULL;
    RETURN NEW;
END $$;

CREATE TRIGGER begun BEFORE INSERT ON webhooks FOR EACH ROW WHEN (NEW.from_start) EXECUTE FUNCTION begin_at_start();
CREATE TRIGGER copied AFTER INSERT OR UPDATE OR DELETE ON webhooks FOR EACH ROW
EXECUTE FUNCTION note_grid_change('after_tx', 'after_id', 'added_in', 'sender', 'due', 'failures', 'error');
CREATE TRIGGER last_change AFTER UPDATE OF url, secret OR DELETE ON webhooks FOR EACH ROW
EXECUTE FUNCTION note_last_change('webhooks', 'id');
