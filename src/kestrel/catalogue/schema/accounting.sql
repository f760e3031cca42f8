-- Accounting: usage and traffic by day, and the reads of datasets. Rows have names, so they outlive a store or an account.

-- A figure held from `since` to `until`, which is infinity for the present one. With no row it was nothing.
-- An empty name or store stands for the sum over all.
CREATE TABLE usage_spans (
    since timestamptz NOT NULL,
    until timestamptz NOT NULL,
    files bigint NOT NULL,
    bytes bigint NOT NULL,
    kind  text NOT NULL,
    store text NOT NULL,
    name  text NOT NULL,
    PRIMARY KEY (kind, store, name, until)
) WITH (fillfactor = 80);
CREATE INDEX usage_spans_present ON usage_spans (kind) WHERE until = 'infinity';

-- When each kind of usage was counted.
CREATE TABLE usage_counts (
    kind       text PRIMARY KEY,
    from_empty boolean NOT NULL,  -- Otherwise the cell was upgraded, and nothing is known of the time before `first_at`.
    first_at   timestamptz,
    last_at    timestamptz,
    due        timestamptz NOT NULL DEFAULT '-infinity'
);

-- An empty source stands for the sum over all. Days are by the time of day, in UTC.
CREATE TABLE traffic_days (
    files       bigint NOT NULL,
    bytes       bigint NOT NULL,
    failed      bigint NOT NULL,
    day         date NOT NULL,
    source      text NOT NULL,
    destination text NOT NULL,
    activity    text NOT NULL,
    PRIMARY KEY (day, source, destination, activity)
) WITH (fillfactor = 80);

-- The attempts that one transaction has ended, until they are added to `link_totals` and `traffic_days`.
CREATE TABLE traffic_batches (
    id      bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    at      timestamptz NOT NULL DEFAULT catalogue_now(),
    carried jsonb NOT NULL,  -- Arrays of a source, a destination, an activity, files and bytes.
    failed  jsonb NOT NULL DEFAULT '[]'  -- Likewise, with failures and the last error in place of the last two.
) WITH (vacuum_truncate = false);

-- At each dataset's home. One that was never read has no row.
CREATE TABLE dataset_reads (
    dataset   bigint PRIMARY KEY,
    reads     bigint NOT NULL,
    read_at   timestamptz NOT NULL,
    -- It seldom changes, so most updates write to no index.
    magnitude smallint NOT NULL GENERATED ALWAYS AS (floor(2 * ln(reads::float8))) STORED,
    readers   integer[] NOT NULL DEFAULT '{}'  -- Up to 100 accounts. Whenever one joins, the latest go first.
) WITH (fillfactor = 80);
CREATE INDEX dataset_reads_magnitude ON dataset_reads (magnitude);

-- What API processes have noted, of any cell's datasets, and is yet to be added up.
CREATE TABLE read_batches (
    id       bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    at       timestamptz NOT NULL DEFAULT catalogue_now(),
    datasets bigint[] NOT NULL,
    reads    bigint[] NOT NULL,
    readers  integer[]  -- Each one's account. A dataset comes once for each.
) WITH (vacuum_truncate = false);

-- Reads that a cell has added up for datasets of another. They go to that home by way of cell 0.
CREATE TABLE travelling_reads (
    id       bigint GENERATED ALWAYS AS IDENTITY,
    home     integer NOT NULL,
    datasets bigint[] NOT NULL,
    reads    bigint[] NOT NULL,
    read_at  timestamptz[] NOT NULL,
    readers  integer[],
    PRIMARY KEY (home, id)
) WITH (vacuum_truncate = false);

-- The last batch of figures that each sender has added.
CREATE TABLE receipts (sender bigint PRIMARY KEY, batch bigint NOT NULL, at timestamptz NOT NULL) WITH (fillfactor = 50);

-- The API's calls since the catalogue was made, for the metrics.
CREATE TABLE call_counts (
    route   text NOT NULL,
    status  smallint NOT NULL,
    listed  boolean NOT NULL,  -- It was answered in a list.
    within  double precision NOT NULL,  -- The least bound of the histogram that its time is within.
    calls   bigint NOT NULL,
    seconds double precision NOT NULL,
    PRIMARY KEY (route, status, listed, within)
) WITH (fillfactor = 50);
