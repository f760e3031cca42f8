ALTER TABLE rules ADD COLUMN paused boolean NOT NULL DEFAULT false;

-- The collections that each store's last rebalance moves, and their rules. Only its progress is read from this.
CREATE TABLE rebalanced (
    store integer NOT NULL,
    did   bigint NOT NULL,
    rule  bigint NOT NULL,
    since timestamptz NOT NULL DEFAULT catalogue_now(),
    PRIMARY KEY (store, did, rule)
);
