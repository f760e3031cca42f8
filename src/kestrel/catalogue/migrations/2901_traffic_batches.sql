-- The copies that one transaction has recorded, until they are added to `link_totals` and `traffic_days`.
CREATE TABLE traffic_batches (
    id      bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    at      timestamptz NOT NULL DEFAULT catalogue_now(),
    carried jsonb NOT NULL  -- Arrays of a source, a destination, an activity, files and bytes.
) WITH (vacuum_truncate = false);
