-- Recalls from tape, and carousels.

-- The datasets that are to be recalled to stores that have a capacity. Rows that have ended show how fast a line moves.
CREATE TABLE recall_turns (
    store      integer NOT NULL,
    dataset    bigint NOT NULL,
    rule       bigint NOT NULL,
    since      timestamptz NOT NULL,  -- When the rule was stated, by the time of day, since it may be any cell's.
    ends       timestamptz,  -- Likewise, when it expires.
    entered_at timestamptz NOT NULL DEFAULT catalogue_now(),
    asked_at   timestamptz NOT NULL DEFAULT catalogue_now(),
    granted_at timestamptz,
    reserved   bigint NOT NULL DEFAULT 0,  -- The bytes that it needed then.
    files      bigint NOT NULL DEFAULT 0,  -- With `needs`, what it lacked at the last look.
    needs      bigint,
    ended      boolean NOT NULL DEFAULT false,
    advanced_at timestamptz,  -- When it last gained a file. Until then, when the line last moved before its grant.
    cells      integer[] NOT NULL DEFAULT '{}',  -- In which it lacked files at the last look.
    PRIMARY KEY (store, dataset, rule)
) WITH (fillfactor = 70);
CREATE INDEX recall_turns_open ON recall_turns (store, since) WHERE NOT ended;
CREATE INDEX recall_turns_rule ON recall_turns (rule) WHERE NOT ended;

CREATE TABLE recall_lines (
    store     integer PRIMARY KEY,
    most_room bigint NOT NULL,  -- That was neither used nor reserved, since the last dataset began.
    moved_at  timestamptz NOT NULL DEFAULT catalogue_now()
) WITH (fillfactor = 50);

CREATE TABLE carousels (
    id         bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    uuid       uuid NOT NULL UNIQUE,
    did        bigint NOT NULL,
    name       text NOT NULL,  -- The container's, with its scope. It may be another cell's.
    account    integer NOT NULL,
    store      integer NOT NULL,
    disk       bigint NOT NULL,
    priority   smallint NOT NULL,
    created_at timestamptz NOT NULL DEFAULT catalogue_now(),
    stopped    boolean NOT NULL DEFAULT false,
    ended_at   timestamptz,
    error      text,  -- Why its next dataset could not begin, and when that was tried.
    failed_at  timestamptz
);
CREATE UNIQUE INDEX carousels_running ON carousels (did, store, account) WHERE ended_at IS NULL;

CREATE TABLE carousel_datasets (
    carousel bigint NOT NULL REFERENCES carousels ON DELETE CASCADE,
    position integer NOT NULL,
    dataset  bigint NOT NULL,
    scope    text NOT NULL,
    name     text NOT NULL,
    files    bigint NOT NULL,
    bytes    bigint NOT NULL,
    state    text NOT NULL DEFAULT 'waiting' CHECK (state IN ('waiting', 'recalling', 'ready', 'freed', 'leaving', 'gone')),
    occupies bigint NOT NULL DEFAULT 0,  -- Of its carousel's disk.
    rule     uuid UNIQUE,
    began_at timestamptz,
    ready_at timestamptz,
    freed_at timestamptz,
    note     text,  -- Why it is stuck, or was skipped.
    PRIMARY KEY (carousel, position)
);
CREATE INDEX carousel_datasets_state ON carousel_datasets (carousel, state, position);
CREATE INDEX carousel_datasets_name ON carousel_datasets (carousel, scope, name);

-- A carousel's copies that may be deleted on the strength of the recall that made them. See `lifecycle/temporary.py`.
CREATE TABLE temporary_copies (
    file        bigint NOT NULL,
    store       integer NOT NULL,
    rule        bigint NOT NULL,
    witness     bigint NOT NULL,  -- The incarnation on tape.
    left_at     timestamptz NOT NULL DEFAULT catalogue_now(),  -- It had just been seen on tape alone.
    incarnation bigint,  -- The copy's, once it is verified.
    PRIMARY KEY (file, store)
) WITH (autovacuum_vacuum_scale_factor = 0.05);
