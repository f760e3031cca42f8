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
