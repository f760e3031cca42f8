CREATE TABLE rule_requests (
    uuid     uuid PRIMARY KEY,
    did      bigint NOT NULL,
    account  integer NOT NULL,
    clauses  uuid NOT NULL,  -- Their MD5.
    asked    jsonb NOT NULL,  -- An `approvals.Asked`.
    asked_at timestamptz NOT NULL DEFAULT catalogue_now(),
    UNIQUE (did, account, clauses)
);
CREATE INDEX rule_requests_account ON rule_requests (account);
