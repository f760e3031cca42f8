-- Files that a tape store has taken into its buffer and failed to archive, for as long as a rule waits for them there.
CREATE TABLE unarchived (
    file        bigint NOT NULL,
    store       integer NOT NULL,
    incarnation bigint NOT NULL,  -- The first that failed.
    since       timestamptz NOT NULL DEFAULT now(),
    again       boolean NOT NULL DEFAULT false,  -- Another has failed too.
    PRIMARY KEY (file, store)
);
ALTER TABLE buffered ADD failing_since timestamptz;  -- Null if the store is down.
