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

CREATE TABLE usage_counts (
    kind       text PRIMARY KEY,
    from_empty boolean NOT NULL,
    first_at   timestamptz,
    last_at    timestamptz,
    due        timestamptz NOT NULL DEFAULT '-infinity'
);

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

CREATE TABLE dataset_reads (
    dataset   bigint PRIMARY KEY,
    reads     bigint NOT NULL,
    read_at   timestamptz NOT NULL,
    magnitude smallint NOT NULL GENERATED ALWAYS AS (floor(2 * ln(reads::float8))) STORED
) WITH (fillfactor = 80);
CREATE INDEX dataset_reads_magnitude ON dataset_reads (magnitude);

CREATE TABLE read_batches (
    id       bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    at       timestamptz NOT NULL DEFAULT catalogue_now(),
    datasets bigint[] NOT NULL,
    reads    bigint[] NOT NULL
) WITH (vacuum_truncate = false);

CREATE TABLE receipts (sender bigint PRIMARY KEY, batch bigint NOT NULL, at timestamptz NOT NULL) WITH (fillfactor = 50);

INSERT INTO usage_counts (kind, from_empty)
SELECT kind, NOT EXISTS (SELECT FROM dids) FROM unnest(ARRAY['store', 'account', 'scope']) kind;

ALTER TABLE link_totals ADD activity text NOT NULL DEFAULT '',
    DROP CONSTRAINT link_totals_pkey, ADD PRIMARY KEY (bucket, source, destination, activity);

CREATE OR REPLACE VIEW listed_replicas AS
SELECT file, replicas,
    CASE WHEN noted THEN (SELECT jsonb_agg(jsonb_build_array(incarnation, path)) FROM replica_notes n WHERE n.file = f.file)
        END AS paths,
    -- The least file is asked for once, and spares most probes.
    CASE WHEN file >= (SELECT min(file) FROM outages)
        THEN ARRAY(SELECT incarnation FROM outages o WHERE o.file = f.file AND until > catalogue_now()) END AS hidden,
    datasets
FROM file_states f;
