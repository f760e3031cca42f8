-- The files that a call's tries have put in their datasets and noted as wanted, so that its repeat does neither again.
CREATE TABLE try_files (
    call  uuid NOT NULL,
    files bigint[] NOT NULL,
    at    timestamptz NOT NULL DEFAULT catalogue_now()
);
CREATE INDEX ON try_files (call);
