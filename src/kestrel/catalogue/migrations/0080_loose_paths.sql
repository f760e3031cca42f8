-- Paths that Kestrel does not want, and that a token or a request in flight may still write.
CREATE TABLE loose_paths (
    store integer NOT NULL,
    path  text NOT NULL,
    since timestamptz NOT NULL DEFAULT now(),
    due   timestamptz NOT NULL,  -- The next look.
    until timestamptz NOT NULL,  -- No write begins after this.
    PRIMARY KEY (store, path)
);
CREATE INDEX ON loose_paths (due);
