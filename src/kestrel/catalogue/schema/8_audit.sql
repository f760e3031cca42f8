-- Keeping the catalogue true to storage: dumps, dark files, suspicions and losses.

CREATE TYPE dump_state AS ENUM ('receiving', 'received', 'waiting', 'judging', 'judged', 'refused');

CREATE TABLE dumps (
    id          bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    store       integer NOT NULL REFERENCES stores ON DELETE CASCADE,
    name        text NOT NULL,
    sender      text NOT NULL,
    state       dump_state NOT NULL DEFAULT 'receiving',
    received_at timestamptz NOT NULL DEFAULT catalogue_now(),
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
    note        text,
    -- Whether a dump's missing and differing replicas have been handed to the verifier.
    searched    boolean NOT NULL DEFAULT false,
    -- `shows_until` is when the newest replica that it lists was verified, of those that Kestrel wrote.
    shows_until timestamptz,
    failures    integer NOT NULL DEFAULT 0,
    failure     text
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

-- The same for a dump that its store can give again. It reaches no WAL, standby or base backup, and a crash empties it.
CREATE UNLOGGED TABLE collected_parts (
    dump   bigint NOT NULL REFERENCES dumps ON DELETE CASCADE,
    number integer NOT NULL,
    data   bytea STORAGE EXTERNAL NOT NULL,
    PRIMARY KEY (dump, number)
);

CREATE TABLE dump_collection (
    store    integer PRIMARY KEY REFERENCES stores ON DELETE CASCADE,
    tried_at timestamptz NOT NULL DEFAULT catalogue_now(),
    wanted   boolean NOT NULL DEFAULT false,  -- An operator asked, or the last try failed.
    problem  text
);

-- A row for each `kestrel backup`, made just before it. A catalogue that lacks a dump's last row has not been as far.
CREATE TABLE dump_marks (
    id         bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    created_at timestamptz NOT NULL DEFAULT catalogue_now()
);

-- Which auditor does what at which store. It only divides work.
CREATE TABLE audit_chores (
    chore  text NOT NULL,
    store  integer NOT NULL,
    worker bigint NOT NULL,
    PRIMARY KEY (chore, store)
);

CREATE TYPE dark_state AS ENUM ('sighted', 'suspected', 'confirmed', 'held', 'condemned', 'deleting', 'deleted',
    'adopted');

CREATE TABLE dark_files (
    key         uuid NOT NULL,
    first_dump  bigint NOT NULL,
    second_dump bigint,  -- Taken at least a grace period apart from the first.
    last_dump   bigint NOT NULL,
    bytes       bigint,
    changed_at  timestamptz NOT NULL DEFAULT catalogue_now(),
    approved_at timestamptz,  -- When an operator agreed to its deletion.
    store       integer NOT NULL,
    state       dark_state NOT NULL DEFAULT 'sighted',
    path        text NOT NULL,
    note        text,
    unseen      boolean NOT NULL DEFAULT false,  -- The newest dump lacks it, so it must be seen twice afresh.
    one_list    boolean NOT NULL DEFAULT false,  -- Nothing shows that its second dump is another list than its first.
    modified    timestamptz,  -- By the store's clock. With `bytes`, what the store showed when it was probed.
    PRIMARY KEY (store, key),
    CHECK ((second_dump IS NOT NULL) OR (state IN ('sighted', 'suspected', 'adopted')))
);
CREATE INDEX dark_files_state ON dark_files (store, state, key);

-- The last part of a path, without the tag that Kestrel gives to the paths that it writes.
CREATE FUNCTION name_in_path(path text) RETURNS text LANGUAGE sql IMMUTABLE
RETURN (SELECT left(CASE WHEN tag LIKE '.%' THEN left(part, -length(tag)) ELSE substr(part, length(tag) + 1) END, 200)
    FROM split_part(path, '/', -1) part, coalesce(tag_in_path(path), '') tag);
CREATE INDEX dark_files_name ON dark_files (name_in_path(path));

-- When a store last had a registration refused. Dark files that are older may be someone's only copy.
CREATE TABLE refused_registrations (
    store integer PRIMARY KEY REFERENCES stores ON DELETE CASCADE,
    at    timestamptz NOT NULL
);

-- Replicas that the verifier has been asked to look at, and why.
CREATE TABLE probes (
    file        bigint NOT NULL,
    dump        bigint,
    store       integer NOT NULL,
    asked       integer NOT NULL DEFAULT 1,  -- A look answers only the requests that came before it began.
    reason      text NOT NULL,
    -- For how long the verifier has seen the replica fail in a way that may pass, and when it last did.
    failing_for interval NOT NULL DEFAULT '00:00:00',
    failed_at   timestamptz,
    PRIMARY KEY (store, file)
) WITH (autovacuum_vacuum_cost_delay = 0, autovacuum_vacuum_scale_factor = 0.01, autovacuum_vacuum_threshold = 2000);
CREATE INDEX probes_from_dumps ON probes (store) WHERE dump IS NOT NULL;

CREATE TYPE loss_outcome AS ENUM ('repairing', 'lost', 'repaired', 'unneeded', 'written_off');

-- Every available replica that was found missing or wrong, or declared so. The auditor keeps the outcome up to date.
CREATE TABLE losses (
    id       bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    file     bigint NOT NULL,
    bytes    bigint NOT NULL,
    adler32  bigint NOT NULL,
    dump     bigint,
    found_at timestamptz NOT NULL DEFAULT catalogue_now(),
    store    integer NOT NULL,
    outcome  loss_outcome NOT NULL,
    evidence text NOT NULL,
    sought   boolean NOT NULL DEFAULT false  -- Among the dark files.
);
CREATE INDEX losses_store ON losses (store, outcome, id);
CREATE INDEX losses_open ON losses (file) WHERE outcome <= 'lost';
CREATE INDEX losses_content ON losses (bytes, adler32) WHERE outcome <= 'lost';
CREATE INDEX losses_unsought ON losses (id) WHERE outcome = 'lost' AND NOT sought;
CREATE INDEX losses_written_off ON losses (file) WHERE outcome = 'written_off';

-- How far the scrubber has come in its walk over all files.
CREATE TABLE scrubber (after_file bigint NOT NULL, moved_at timestamptz NOT NULL);

CREATE TABLE suspicions (
    file     bigint NOT NULL,
    store    integer NOT NULL,
    reports  integer NOT NULL DEFAULT 1,
    first_at timestamptz NOT NULL DEFAULT catalogue_now(),
    last_at  timestamptz NOT NULL DEFAULT catalogue_now(),
    PRIMARY KEY (file, store)
);
CREATE INDEX ON suspicions (last_at);

-- When each of an account's allowances for reporting replicas will be whole again.
CREATE TABLE reporters (
    account    integer PRIMARY KEY REFERENCES accounts ON DELETE CASCADE,
    urgent_at  timestamptz NOT NULL DEFAULT catalogue_now(),
    reading_at timestamptz NOT NULL DEFAULT catalogue_now()
);
