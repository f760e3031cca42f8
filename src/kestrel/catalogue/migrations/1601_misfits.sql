-- Files that did not fit a cache's disk when nothing more could go, with the bytes that stayed there then.
CREATE TABLE misfits (
    store integer NOT NULL,
    file  bigint NOT NULL,
    bytes bigint NOT NULL,
    at    timestamptz NOT NULL DEFAULT catalogue_now(),  -- When the file last asked for room.
    PRIMARY KEY (store, file)
);
