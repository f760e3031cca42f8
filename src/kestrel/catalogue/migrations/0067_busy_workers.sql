-- The share of a core that each process uses. Their sum tells all of them how long to wait for larger batches.
ALTER TABLE workers ADD COLUMN busy float8 NOT NULL DEFAULT 0;
