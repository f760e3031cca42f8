CREATE TABLE campaigns (
    name       text PRIMARY KEY,
    account    integer NOT NULL,
    reason     text NOT NULL,
    started_at timestamptz NOT NULL DEFAULT catalogue_now(),
    undone     boolean NOT NULL DEFAULT false  -- It takes no more datasets. Its orders may be yet to be called off.
);

CREATE TABLE campaign_members (
    campaign text NOT NULL,
    did      bigint NOT NULL,
    PRIMARY KEY (campaign, did)
);

CREATE TABLE lifetime_exceptions (
    id         uuid NOT NULL,
    did        bigint NOT NULL,
    account    integer NOT NULL,
    pattern    text,
    reason     text NOT NULL,
    state      text NOT NULL DEFAULT 'WAITING' CHECK (state IN ('WAITING', 'APPROVED', 'REJECTED')),
    created_at timestamptz NOT NULL DEFAULT catalogue_now(),
    until      timestamptz NOT NULL,  -- A time of day.
    PRIMARY KEY (id, did)
);
CREATE UNIQUE INDEX lifetime_exceptions_waiting ON lifetime_exceptions (did, account) WHERE state = 'WAITING';
CREATE INDEX lifetime_exceptions_approved ON lifetime_exceptions (did) WHERE state = 'APPROVED';

ALTER TABLE dataset_reads ADD readers integer[] NOT NULL DEFAULT '{}';
ALTER TABLE read_batches ADD readers integer[];
ALTER TABLE travelling_reads ADD readers integer[];
