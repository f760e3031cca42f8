-- Some of the dataset's files, which stand for the other rules that were about to move when it was surveyed.
ALTER TABLE surveys ADD files bigint[] NOT NULL DEFAULT '{}';
