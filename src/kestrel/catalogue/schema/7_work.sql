-- Queues, workers and traffic. Only the queues' vacuums never pause: at full speed, one over a large index keeps look-ups from the disk.

CREATE TYPE task_job AS ENUM ('copy', 'reap', 'upload', 'archive', 'probe', 'rescue', 'check', 'recheck');

-- Files that need work at one store. A task only says where to look: the work is decided from the files' state.
CREATE TABLE tasks (
    id               bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    job              task_job NOT NULL,
    store            integer NOT NULL,
    urgency          smallint NOT NULL,  -- 0 repair, 1 ordinary, 2 bulk.
    rule             bigint,  -- For copies.
    account          integer,
    files            bigint[] NOT NULL,
    bytes            bigint NOT NULL,
    since            timestamptz NOT NULL DEFAULT catalogue_now(),
    due              timestamptz NOT NULL DEFAULT catalogue_now(),
    holder           bigint,  -- The worker that has claimed it.
    attempts         integer NOT NULL DEFAULT 0,  -- Failed ones.
    error            text,
    blamed           integer,  -- The store at fault, if known.
    sources          integer[] NOT NULL DEFAULT '{}',  -- Where a copy's files were available when they were queued. A hint.
    written          xid8 NOT NULL DEFAULT pg_current_xact_id(),
    recall           jsonb,  -- The tape store and the request that last staged its files.
    deaths           smallint NOT NULL DEFAULT 0,  -- How many workers in a row have ended while they held the task.
    -- Of a copy's age and attempts, the part for which its destination is not to blame.
    excused          interval NOT NULL DEFAULT '00:00:00',
    excused_attempts integer NOT NULL DEFAULT 0,
    found_cut_by     bigint[],  -- The latest movers that found a copy of this task's cut short, and its result never recorded.
    cut_files        bigint[]  -- Beside each mover in `found_cut_by`, the file that it found so.
) WITH (autovacuum_vacuum_cost_delay = 0, autovacuum_vacuum_scale_factor = 0.01, autovacuum_vacuum_threshold = 2000,
    vacuum_truncate = false);
CREATE INDEX tasks_free ON tasks (job, store, urgency, due) WHERE holder IS NULL AND job <> 'copy';
CREATE INDEX tasks_held ON tasks (holder) WHERE holder IS NOT NULL;
CREATE INDEX tasks_failing ON tasks (rule) WHERE attempts > 0;
CREATE INDEX tasks_written ON tasks (store, written, id) WHERE job = 'copy';
CREATE INDEX tasks_deletions ON tasks (store, since) WHERE job = 'reap';
CREATE INDEX tasks_rule ON tasks (rule, store, sources) WHERE rule IS NOT NULL;

CREATE TABLE workers (
    id         bigint PRIMARY KEY,
    role       text NOT NULL,
    host       text NOT NULL,
    pid        integer NOT NULL,
    started_at timestamptz NOT NULL DEFAULT catalogue_now(),
    seen_at    timestamptz NOT NULL DEFAULT catalogue_now(),
    arrears    jsonb NOT NULL DEFAULT '{}',  -- Files of ordinary work that wait for it, by account. 0 is everyone.
    skew       double precision,  -- Seconds by which its machine's clock is ahead of the catalogue's.
    sightings  jsonb NOT NULL DEFAULT '{}',  -- By store, if any process doubts it: whether it answers this one.
    -- The share of a core that each process uses. Their sum tells all of them how long to wait for larger batches.
    busy       double precision NOT NULL DEFAULT 0,
    failing    jsonb NOT NULL DEFAULT '{}',  -- By name, the error of each of its loops that keeps failing.
    -- With several cells: the transactions that it leads in this one each second, and those of them that cross.
    commits    double precision NOT NULL DEFAULT 0,
    crossings  double precision NOT NULL DEFAULT 0,
    claims     double precision NOT NULL DEFAULT 0,  -- The names that it is asked to make each second, in any cell.
    led        jsonb NOT NULL DEFAULT '{}',  -- An API process's `commits` and `crossings` in each other cell.
    release    text,
    knows      text  -- The last migration of its release.
);

-- Which mover writes to each store. A lease lasts as long as its mover's heartbeat.
CREATE TABLE leases (
    store   integer PRIMARY KEY REFERENCES stores ON DELETE CASCADE,
    mover   bigint NOT NULL,
    load    real NOT NULL DEFAULT 0,  -- Copies a second.
    -- A store that is too busy for one mover has helpers. With n movers in all, a file goes to number (id % n), where
    -- the holder is number 0. The load is then the holder's own.
    helpers bigint[] NOT NULL DEFAULT '{}'
) WITH (fillfactor = 50);

-- The parts of a store's `max_outbound` that movers have borrowed beyond their standing shares.
CREATE TABLE loans (
    store  integer NOT NULL,
    mover  bigint NOT NULL,
    slots  integer NOT NULL,
    wanted integer NOT NULL,
    -- Since when the mover has had slots, or has wished for some and had none.
    since  timestamptz NOT NULL DEFAULT catalogue_now(),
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
    activity    text NOT NULL DEFAULT '',
    PRIMARY KEY (bucket, source, destination, activity)
) WITH (fillfactor = 70);

-- The requests that are open at tape stores. Each pins files in a buffer until it is ended, whatever becomes of its task.
CREATE TABLE stage_requests (
    store   integer NOT NULL,
    id      text NOT NULL,
    worker  bigint NOT NULL,
    made_at timestamptz NOT NULL DEFAULT catalogue_now(),
    PRIMARY KEY (store, id)
);

-- Files that a tape store has taken into its buffer and failed to archive, for as long as a rule waits for them there.
CREATE TABLE unarchived (
    file        bigint NOT NULL,
    store       integer NOT NULL,
    incarnation bigint NOT NULL,  -- The first that failed.
    since       timestamptz NOT NULL DEFAULT catalogue_now(),
    again       boolean NOT NULL DEFAULT false,  -- Another has failed too.
    PRIMARY KEY (file, store)
);

-- Work that failed, overran or ended its process, for every step of every daemon. It also stays in its own queue.
CREATE TABLE set_aside (
    step       text NOT NULL,
    item       bigint[] NOT NULL,
    kind       text NOT NULL,  -- What the item's first number is: see `aside.Kind`.
    failures   integer NOT NULL DEFAULT 0,  -- While it was tried alone.
    error      text,
    not_before timestamptz NOT NULL DEFAULT catalogue_now(),
    asked      bigint NOT NULL DEFAULT 0,  -- Rises when it is wanted again, which a try that has begun may not see.
    awaits     integer,  -- The other cell for want of which its last try failed.
    PRIMARY KEY (step, item)
);
CREATE INDEX set_aside_due ON set_aside (step, not_before);

-- What a process is working on, so that it is known should the process die. With no worker: it has died.
CREATE TABLE in_hand (
    id     bigint PRIMARY KEY,
    worker bigint,
    step   text NOT NULL,
    kind   text NOT NULL,
    items  text[] NOT NULL,
    since  timestamptz NOT NULL DEFAULT catalogue_now()
);

-- The latest commit of each connection, if a caller or a witness needs it. It is `closed` once somebody has asked after it.
CREATE TABLE last_commits (
    session uuid PRIMARY KEY,
    number  bigint NOT NULL,
    closed  boolean NOT NULL DEFAULT false,
    at      timestamptz NOT NULL DEFAULT catalogue_now()
) WITH (fillfactor = 20);

-- The latest try of each call whose client numbers them.
CREATE TABLE tries (
    call   uuid PRIMARY KEY,
    number integer NOT NULL,
    at     timestamptz NOT NULL DEFAULT catalogue_now(),
    -- What earlier tries of a call have committed, so that a later one does not do it again.
    done   boolean NOT NULL DEFAULT false,
    answer bytea  -- For the few calls whose answer is small and has no secret: that of the try which took effect.
);

-- For a call that commits in steps: what each has answered, so that a repeat can say it again.
CREATE TABLE try_parts (
    call   uuid NOT NULL REFERENCES tries(call) ON DELETE CASCADE,
    part   bigint NOT NULL,
    answer bytea NOT NULL,
    PRIMARY KEY (call, part)
);

-- The files that a call's tries have put in their datasets and noted as wanted, so that its repeat does neither again.
CREATE TABLE try_files (
    call  uuid NOT NULL,
    files bigint[] NOT NULL,
    at    timestamptz NOT NULL DEFAULT catalogue_now()
);
CREATE INDEX ON try_files (call);
CREATE INDEX try_files_at ON try_files (at);
CREATE INDEX tries_at ON tries (at);

-- The clients that have just listed their account's scopes, on a connection that they do not keep. See `api/uploads/rucio_repeats.py`.
CREATE TABLE scope_listings (client bytea PRIMARY KEY, until timestamptz NOT NULL);

-- The columns of `model.transfers.Ticket`, and one more. The files of long backlogs are fetched when their turn is near.
CREATE VIEW tickets AS
SELECT id, store, rule, urgency, sources, cardinality(files) AS size, bytes, attempts, blamed,
    -- No back-off is over a minute. A longer wait, or a task from the future, comes of a clock that was set back.
    CASE WHEN since > catalogue_now() THEN 0
        ELSE least(extract(epoch FROM due - catalogue_now())::float8, 60) END AS wait,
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

-- Whether a try may take the item: the one that it is for, or else any that is not set aside.
CREATE FUNCTION in_share(item bigint[], step text, alone bigint[]) RETURNS boolean LANGUAGE sql STABLE AS $$
    SELECT coalesce($1 = $3, NOT EXISTS (SELECT FROM set_aside a WHERE a.step = $2 AND a.item = $1))
$$;

-- The files that are being recalled, and for which store. Others that want one wait, and copy it from there.
CREATE TABLE recalls (
    file      bigint NOT NULL,
    store     integer NOT NULL,
    tape      integer NOT NULL,
    worker    bigint NOT NULL,
    bytes     bigint NOT NULL,
    since     timestamptz NOT NULL DEFAULT catalogue_now(),
    staged_at timestamptz,
    PRIMARY KEY (file, store)
) WITH (autovacuum_vacuum_cost_delay = 0, autovacuum_vacuum_scale_factor = 0.01, autovacuum_vacuum_threshold = 2000,
    vacuum_truncate = false);
CREATE INDEX recalls_at ON recalls (tape, store);

-- For each cap on links: when the copies that have begun will have been paid for, at its rate.
CREATE TABLE link_caps (cap uuid PRIMARY KEY, free_at timestamptz NOT NULL) WITH (fillfactor = 50);
