-- The files that each transaction has changed. Written only while a long `kestrel check` is running.
CREATE TABLE changed_files (tx xid8 NOT NULL DEFAULT pg_current_xact_id(), files bigint[] NOT NULL);
CREATE INDEX ON changed_files (tx);
