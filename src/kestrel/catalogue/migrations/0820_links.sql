-- The links that fail, though both their ends answer.
CREATE TABLE broken_links (
    source      integer NOT NULL,
    destination integer NOT NULL,
    since       timestamptz NOT NULL DEFAULT catalogue_now(),
    failed_at   timestamptz NOT NULL DEFAULT catalogue_now(),
    error       text NOT NULL,
    of_recall   boolean NOT NULL,  -- Its source brings no file from tape.
    on_trial    boolean NOT NULL DEFAULT false,
    PRIMARY KEY (source, destination)
);

CREATE TRIGGER changed BEFORE INSERT OR UPDATE OR DELETE ON broken_links EXECUTE FUNCTION raise_grid_version();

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
