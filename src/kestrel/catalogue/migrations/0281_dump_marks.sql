-- A row for each `kestrel backup`, made just before it. A catalogue that lacks a dump's last row has not been as far.
CREATE TABLE dump_marks (
    id         bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    created_at timestamptz NOT NULL DEFAULT now()
);
