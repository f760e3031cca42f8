-- Reads that a cell has added up for datasets of another. They go to that home by way of cell 0.
CREATE TABLE travelling_reads (
    id       bigint GENERATED ALWAYS AS IDENTITY,
    home     integer NOT NULL,
    datasets bigint[] NOT NULL,
    reads    bigint[] NOT NULL,
    read_at  timestamptz[] NOT NULL,
    PRIMARY KEY (home, id)
) WITH (vacuum_truncate = false);
