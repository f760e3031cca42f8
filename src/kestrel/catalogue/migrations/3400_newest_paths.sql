CREATE TABLE newest_paths (
    cell  integer NOT NULL,  -- The directory cell that has its row.
    store integer NOT NULL,
    key   uuid NOT NULL,
    at    timestamptz NOT NULL DEFAULT catalogue_now(),
    PRIMARY KEY (store, cell, key)
);
