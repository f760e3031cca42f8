-- Copy tasks are not claimed one by one. A mover leases their store, and learns of new ones by the transaction that
-- wrote them.

CREATE INDEX tasks_written ON tasks (store, written, id) WHERE job = 'copy';
CREATE INDEX tasks_rule ON tasks (rule, store, sources) WHERE rule IS NOT NULL;

-- The columns of `model.transfers.Ticket`, and one more. The files of long backlogs are fetched when their turn is near.
CREATE VIEW tickets AS
SELECT id, store, rule, urgency, sources, cardinality(files) AS size, bytes, attempts, blamed,
    -- No back-off is over a minute. A longer wait, or a task from the future, comes of a clock that was set back.
    CASE WHEN since > statement_timestamp() THEN 0
        ELSE least(extract(epoch FROM due - statement_timestamp())::float8, 60) END AS wait,
    CASE WHEN urgency = 1 OR cardinality(files) <= 8 THEN files END AS files, written
FROM tasks WHERE job = 'copy';

-- A rule's tasks whose store is among `unwritable`, or whose sources are all among `unreadable`.
-- It hops through the index, so that a giant rule's other tasks are not read.
CREATE FUNCTION hindered_tasks(of_rule bigint, unwritable integer[], unreadable integer[]) RETURNS SETOF tasks
LANGUAGE sql STABLE AS $$
    WITH RECURSIVE flows AS (
        (SELECT store, sources FROM tasks WHERE rule = of_rule AND (unwritable <> '{}' OR unreadable <> '{}')
         ORDER BY store, sources LIMIT 1)
        UNION ALL
        SELECT following.* FROM flows f, LATERAL (
            SELECT store, sources FROM tasks WHERE rule = of_rule AND (store, sources) > (f.store, f.sources)
            ORDER BY store, sources LIMIT 1) following)
    SELECT t.* FROM flows f,
        LATERAL (SELECT * FROM tasks WHERE rule = of_rule AND store = f.store AND sources = f.sources OFFSET 0) t
    WHERE f.store = ANY(unwritable) OR (f.sources <> '{}' AND f.sources <@ unreadable)
$$;

-- Which mover writes to each store. A lease lasts as long as its mover's heartbeat.
CREATE TABLE leases (
    store integer PRIMARY KEY REFERENCES stores ON DELETE CASCADE,
    mover bigint NOT NULL,
    load  real NOT NULL DEFAULT 0  -- Copies a second.
) WITH (fillfactor = 50);

-- The parts of a store's `max_outbound` that movers have borrowed beyond their standing shares.
CREATE TABLE loans (
    store  integer NOT NULL,
    mover  bigint NOT NULL,
    slots  integer NOT NULL,
    wanted integer NOT NULL,
    PRIMARY KEY (store, mover)
) WITH (fillfactor = 50);

-- Recent traffic. Only links that carried something have a row.
CREATE TABLE link_totals (
    bucket      timestamptz NOT NULL,
    source      integer NOT NULL,
    destination integer NOT NULL,
    files       bigint NOT NULL,
    bytes       bigint NOT NULL,
    failed      bigint NOT NULL,
    error       text,  -- The last one.
    PRIMARY KEY (bucket, source, destination)
) WITH (fillfactor = 70);
