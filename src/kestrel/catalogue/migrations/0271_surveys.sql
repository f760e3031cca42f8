-- For a rule that is leaving a store, and has too many files to read at once: where other rules keep separate copies.
CREATE TABLE surveys (rule bigint, dataset bigint, stores integer[] NOT NULL, began timestamptz NOT NULL, PRIMARY KEY (rule, dataset));
