-- The event feed's bounds, and stores that are being emptied.

CREATE TABLE feed (
    epoch      text NOT NULL DEFAULT left(gen_random_uuid()::text, 8),  -- Each restore starts a new one.
    trimmed_tx xid8 NOT NULL DEFAULT '0',  -- The last event that was trimmed.
    trimmed_id bigint NOT NULL DEFAULT 0
);
INSERT INTO feed DEFAULT VALUES;

-- A drain walks over the store's replicas in passes, until there are none.
CREATE TABLE drains (
    store       integer PRIMARY KEY REFERENCES stores ON DELETE CASCADE,
    destination text NOT NULL,  -- An expression, for the copies that no rule places.
    move_rules  boolean NOT NULL,  -- Rules that allow no other store are pointed there too.
    dead        boolean NOT NULL,  -- The store will never answer again, so what is unlisted there is just forgotten.
    started_at  timestamptz NOT NULL DEFAULT now(),
    emptied     boolean NOT NULL DEFAULT false,
    pass        integer NOT NULL DEFAULT 1,
    pass_from   timestamptz NOT NULL DEFAULT now(),
    after_file  bigint NOT NULL DEFAULT 0
);

-- Why files were still at the store, in the last whole pass and in the current one.
CREATE TABLE drain_remains (
    store   integer NOT NULL REFERENCES drains ON DELETE CASCADE,
    pass    integer NOT NULL,
    cause   text NOT NULL,
    rule    bigint NOT NULL,  -- 0 unless the cause is a rule.
    files   bigint NOT NULL,
    bytes   bigint NOT NULL,
    example text NOT NULL,
    refusal text,
    PRIMARY KEY (store, pass, cause, rule)
);

-- The rules that carry last copies away. Each ends when its file has left the stores that are being drained.
CREATE TABLE drain_moves (file bigint NOT NULL, rule bigint NOT NULL, store integer NOT NULL, PRIMARY KEY (file, rule));

-- Whether nothing but time stands between the file, or a collection above it, and its erasure.
CREATE FUNCTION being_erased(bigint) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (
        SELECT FROM above(ARRAY(SELECT dataset FROM contents WHERE file = $1) || $1) a,
            LATERAL (SELECT stage, due FROM erasures WHERE did = a.ancestor OFFSET 0) e
        WHERE stage IN ('window', 'final') OR (stage = 'scheduled' AND due <= now()));
END $$;
