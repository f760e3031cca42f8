-- Prepared branches whose leader is away. The feed stops before each until it is `passed`, and then leaves its events
-- out. They get a later place once it has committed.
CREATE TABLE stranded (tx xid8 PRIMARY KEY, passed boolean NOT NULL DEFAULT false);

-- No event can join the feed before this transaction any more.
CREATE FUNCTION feed_horizon() RETURNS xid8 LANGUAGE sql STABLE
RETURN least(pg_snapshot_xmax(pg_current_snapshot()), (SELECT min(tx) FROM stranded WHERE NOT passed), (
    SELECT min(running) FROM pg_snapshot_xip(pg_current_snapshot()) running WHERE running NOT IN (SELECT tx FROM stranded)));
