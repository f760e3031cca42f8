-- The latest commit of each of the API's connections. It is `closed` once somebody has asked after it.
CREATE TABLE last_commits (
    session uuid PRIMARY KEY,
    number  bigint NOT NULL,
    closed  boolean NOT NULL DEFAULT false,
    at      timestamptz NOT NULL DEFAULT catalogue_now()
) WITH (fillfactor = 20);
