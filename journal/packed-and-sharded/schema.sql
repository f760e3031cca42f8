-- Kestrel's per-file tables and queues, without the columns that the mix leaves empty.
CREATE TABLE dids (id bigint PRIMARY KEY, created_at timestamptz NOT NULL DEFAULT now(), bytes bigint, adler32 bigint,
    owner int, registered bool NOT NULL, scope text COLLATE "C", name text COLLATE "C", packed bytea);
CREATE UNIQUE INDEX ON dids (scope, name);
CREATE TABLE contents (file bigint, dataset bigint, PRIMARY KEY (file, dataset));
CREATE INDEX ON contents (dataset, file);
CREATE TABLE replicas (file bigint, incarnation bigint, store int, state int, verified_at timestamptz, read_at timestamptz,
    PRIMARY KEY (file, incarnation)) WITH (fillfactor = 90);
CREATE TABLE locks (file bigint, rule bigint, store int, account int, PRIMARY KEY (file, rule, store));
CREATE TABLE packs (id bigint PRIMARY KEY, packed bytea) WITH (fillfactor = 80);
CREATE TABLE rules (id bigint PRIMARY KEY, did bigint, account int, store int, expires_at timestamptz);
CREATE TABLE pending (did bigint, rule bigint, PRIMARY KEY (did, rule));
CREATE TABLE tasks (job text, rule bigint, batch bigint, store int, files bigint[], PRIMARY KEY (job, rule, batch));
CREATE TABLE counters (kind text, subject bigint, part int, files bigint, PRIMARY KEY (kind, subject, part))
    WITH (fillfactor = 60);
CREATE TABLE events (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, at timestamptz DEFAULT now(), did bigint,
    store int, kind text);
CREATE INDEX ON events (did);
