-- The ids that earlier catalogues had for a dataset that a recovery has made again. They are kept at its home.
CREATE TABLE recovered_datasets (id bigint PRIMARY KEY, was bigint[] NOT NULL);
