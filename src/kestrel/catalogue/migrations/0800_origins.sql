-- The backups that were restored on the way to this catalogue, in order.
CREATE TABLE origins (
    id     integer PRIMARY KEY,
    moment timestamptz NOT NULL,  -- How far the backup went,
    mark   timestamptz NOT NULL,  -- and its newest dump mark.
    began  timestamptz,  -- When it was swapped in,
    grid   text  -- and its grid then, as JSON.
);

-- What each name had in the last of them.
CREATE TABLE origin_facts (
    did   bigint NOT NULL,
    block bigint NOT NULL,  -- Its members' ids >> 14. Or -1 for its metadata, -2 for its rules, and -3 if it was closed.
    facts bigint[] NOT NULL,  -- Those ids, or hashes.
    PRIMARY KEY (did, block)
);
