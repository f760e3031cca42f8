-- The paths that were lately signed for Rucio's client to write.
CREATE TABLE signed_uploads (
    file        bigint NOT NULL,
    incarnation bigint NOT NULL,
    store       integer NOT NULL,
    account     integer NOT NULL,
    datasets    bigint[] NOT NULL,  -- The file's at that moment.
    expires_at  timestamptz NOT NULL,
    PRIMARY KEY (file, incarnation)
);
CREATE INDEX ON signed_uploads (expires_at);
