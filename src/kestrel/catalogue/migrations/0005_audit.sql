-- Keeping the catalogue true to storage: dumps, dark files, suspicions, losses and paths that Kestrel did not write.

-- Paths that Kestrel did not write. Registering one and cleaning it up both insert its row, so only one of them wins.
-- A row is never removed: once its replica has gone, the path was handed to deletion and cannot be registered.
CREATE TABLE claimed_paths (
    key   uuid NOT NULL,  -- The MD5 of the path.
    file  bigint,
    store integer NOT NULL,
    PRIMARY KEY (key, store)
);

CREATE INDEX replicas_by_ending ON replicas ((left(reverse(path), 64) COLLATE "C")) WHERE path IS NOT NULL;

-- The files that were registered at this path, at an ending of it or at one that ends with it, at any store. Where one
-- store is a folder of another, those are the same bytes.
CREATE FUNCTION files_at_like_paths(wanted text) RETURNS bigint[] LANGUAGE sql STABLE AS $$
    SELECT ARRAY(
        SELECT file FROM claimed_paths WHERE file IS NOT NULL AND key = ANY(ARRAY(
            SELECT md5(array_to_string(parts[n:], '/'))::uuid
            FROM string_to_array(wanted, '/') parts, generate_subscripts(parts, 1) n))
        UNION
        SELECT file FROM replicas
        WHERE path IS NOT NULL AND right(path, length(wanted) + 1) = '/' || wanted
            AND left(reverse(path), 64) COLLATE "C"
                BETWEEN left(reverse(wanted) || '/', 64) AND left(reverse(wanted) || '0', 64))
$$;

CREATE TYPE dump_state AS ENUM ('receiving', 'received', 'waiting', 'judging', 'judged', 'refused');

CREATE TABLE dumps (
    id          bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    store       integer NOT NULL REFERENCES stores ON DELETE CASCADE,
    name        text NOT NULL,
    sender      text NOT NULL,
    state       dump_state NOT NULL DEFAULT 'receiving',
    received_at timestamptz NOT NULL DEFAULT now(),
    parts       integer NOT NULL DEFAULT 0,
    earliest    timestamptz,  -- It was taken between these two times.
    latest      timestamptz,
    prefix      text,  -- What its paths have in front of the store's root.
    judged_at   timestamptz,
    digest      text,
    files       bigint,  -- Its paths under the root.
    missing     bigint,  -- Replicas that it should show and does not.
    differing   bigint,  -- Replicas that it shows with another size or checksum.
    unlisted    bigint,  -- Its paths that the catalogue lacks.
    note        text
);
CREATE INDEX dumps_store ON dumps (store, id);
CREATE INDEX dumps_open ON dumps (state, store) WHERE state < 'judged';

-- A dump's bytes until it is judged, kept here so that any auditor can read them.
CREATE TABLE dump_parts (
    dump   bigint NOT NULL REFERENCES dumps ON DELETE CASCADE,
    number integer NOT NULL,
    data   bytea STORAGE EXTERNAL NOT NULL,
    PRIMARY KEY (dump, number)
);

CREATE TABLE dump_collection (
    store    integer PRIMARY KEY REFERENCES stores ON DELETE CASCADE,
    tried_at timestamptz NOT NULL DEFAULT now(),
    wanted   boolean NOT NULL DEFAULT false,  -- An operator asked, or the last try failed.
    problem  text
);

-- Which auditor does what at which store. It only divides work.
CREATE TABLE audit_chores (chore text NOT NULL, store integer NOT NULL, worker bigint NOT NULL, PRIMARY KEY (chore, store));

CREATE TYPE dark_state AS ENUM (
    'sighted', 'suspected', 'confirmed', 'held', 'condemned', 'deleting', 'deleted', 'adopted');

CREATE TABLE dark_files (
    key         uuid NOT NULL,
    first_dump  bigint NOT NULL,
    second_dump bigint,  -- Taken at least a grace period apart from the first.
    last_dump   bigint NOT NULL,
    bytes       bigint,
    changed_at  timestamptz NOT NULL DEFAULT now(),
    approved_at timestamptz,  -- When an operator agreed to its deletion.
    store       integer NOT NULL,
    state       dark_state NOT NULL DEFAULT 'sighted',
    path        text NOT NULL,
    note        text,
    PRIMARY KEY (store, key),
    CHECK (second_dump IS NOT NULL OR state IN ('sighted', 'suspected', 'adopted'))
);
CREATE INDEX dark_files_state ON dark_files (store, state, key);

-- When a store last had a registration refused. Dark files that are older may be someone's only copy.
CREATE TABLE refused_registrations (store integer PRIMARY KEY REFERENCES stores ON DELETE CASCADE, at timestamptz NOT NULL);

-- Replicas that the verifier has been asked to look at, and why.
CREATE TABLE probes (
    file    bigint NOT NULL,
    dump    bigint,
    store   integer NOT NULL,
    asked   integer NOT NULL DEFAULT 1,  -- A look answers only the requests that came before it began.
    reason  text NOT NULL,
    PRIMARY KEY (store, file)
) WITH (autovacuum_vacuum_cost_delay = 0,
    autovacuum_vacuum_scale_factor = 0.01, autovacuum_vacuum_threshold = 2000);
CREATE INDEX probes_from_dumps ON probes (store) WHERE dump IS NOT NULL;

CREATE TYPE loss_outcome AS ENUM ('repairing', 'lost', 'repaired', 'unneeded', 'written_off');

-- Every available replica that was found missing or wrong, or declared so. The auditor keeps the outcome up to date.
CREATE TABLE losses (
    id       bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    file     bigint NOT NULL,
    bytes    bigint NOT NULL,
    adler32  bigint NOT NULL,
    dump     bigint,
    found_at timestamptz NOT NULL DEFAULT now(),
    store    integer NOT NULL,
    outcome  loss_outcome NOT NULL,
    evidence text NOT NULL
);
CREATE INDEX losses_store ON losses (store, outcome, id);
CREATE INDEX losses_open ON losses (file) WHERE outcome <= 'lost';
CREATE INDEX losses_content ON losses (bytes, adler32) WHERE outcome <= 'lost';

-- How far the scrubber has come in its walk over all files.
CREATE TABLE scrubber (after_file bigint NOT NULL, moved_at timestamptz NOT NULL);
INSERT INTO scrubber VALUES (0, now());
