-- Datasets' folders from which a replica has been deleted, and that may now be empty.
CREATE TABLE thinned_folders (
    store integer NOT NULL,
    path  text NOT NULL,
    since timestamptz NOT NULL DEFAULT catalogue_now(),  -- The last deletion.
    due   timestamptz NOT NULL,
    PRIMARY KEY (store, path)
);
CREATE INDEX ON thinned_folders (due);
