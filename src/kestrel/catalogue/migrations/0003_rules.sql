-- Re-placing rules, erasure, metadata and subscriptions.

-- A store as it was before a change that may have put it outside some rules.
CREATE TABLE drifts (
    id         bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    store      integer NOT NULL REFERENCES stores ON DELETE CASCADE,
    tape       boolean NOT NULL,
    attributes jsonb NOT NULL,
    next_rule  bigint NOT NULL DEFAULT 0  -- The rules before this one have been re-placed.
);

-- The change waits for those who chose stores from the old grid, so the sweep that follows sees all their choices.
CREATE FUNCTION note_drift() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_advisory_xact_lock(0, 3);
    INSERT INTO drifts (store, tape, attributes) VALUES (OLD.id, OLD.tape, OLD.attributes);
    RETURN NULL;
END $$;

CREATE TRIGGER drifted AFTER UPDATE ON stores FOR EACH ROW
WHEN (NOT OLD.draining AND (NEW.draining OR NEW.tape <> OLD.tape OR NEW.attributes <> OLD.attributes))
EXECUTE FUNCTION note_drift();

-- Whether the grid still has this version. If so, no store drifts until the transaction ends.
CREATE FUNCTION keep_grid(bigint) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_advisory_xact_lock_shared(0, 3);
    RETURN EXISTS (SELECT FROM grid_version WHERE version = $1);
END $$;

-- The accounts that own a DID: its maker's and its scope's.
CREATE FUNCTION owners(bigint) RETURNS SETOF integer LANGUAGE sql STABLE AS $$
    SELECT unnest(ARRAY[d.owner, coalesce(s.account, d.owner)]) FROM dids d LEFT JOIN scopes s ON s.name = d.scope WHERE d.id = $1
$$;

CREATE TYPE erasure_stage AS ENUM ('scheduled', 'waiting', 'window', 'final');

CREATE TABLE erasures (
    did      bigint PRIMARY KEY,
    account  integer NOT NULL,  -- The owner in whose name it is erased.
    person   text,
    cause    text NOT NULL CHECK (cause IN ('erase', 'lifetime', 'delete after', 'held')),
    stage    erasure_stage NOT NULL,
    asked_at timestamptz NOT NULL DEFAULT now(),
    due      timestamptz NOT NULL,  -- When it begins, is looked at again, or becomes final.
    ended    jsonb NOT NULL DEFAULT '[]'  -- The rules that it ended, which an undo states again.
);
CREATE INDEX erasures_due ON erasures (stage, due);
CREATE INDEX erasures_account ON erasures (account, did);

-- The last thing that started a DID's undo window anew. A window is looked at only when it is over, so what happened
-- meanwhile is known from the history alone.
CREATE FUNCTION window_restart(bigint) RETURNS timestamptz LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT max(v.at) FROM above($1 || ARRAY(SELECT dataset FROM contents WHERE file = $1)) up
        JOIN events v ON v.did = up.ancestor
        WHERE v.kind IN ('rule.removed', 'rule.expired', 'rule.erased', 'content.detached', 'erasure.postponed'));
END $$;

CREATE INDEX dids_owner ON dids (owner, id) WHERE kind = 'file' AND state = 'registered';
CREATE INDEX dids_collections ON dids (scope, name) WHERE kind <> 'file';

CREATE TABLE metadata (
    did    bigint NOT NULL,
    key    text NOT NULL,
    value  jsonb NOT NULL,
    text   text GENERATED ALWAYS AS (value #>> '{}') STORED,
    number numeric GENERATED ALWAYS AS (  -- Command lines send numbers as text.
        CASE WHEN value #>> '{}' ~ '^-?[0-9]+(\.[0-9]+)?([eE][-+]?[0-9]{1,3})?$' THEN (value #>> '{}')::numeric END) STORED,
    PRIMARY KEY (did, key)
);
CREATE INDEX metadata_text ON metadata (key, text, did);
CREATE INDEX metadata_number ON metadata (key, number, did) WHERE number IS NOT NULL;

CREATE TABLE subscriptions (
    id         bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    account    integer NOT NULL REFERENCES accounts,
    name       text NOT NULL,
    filter     jsonb NOT NULL,
    rules      jsonb NOT NULL,
    comment    text,
    priority   smallint NOT NULL,
    active     boolean NOT NULL DEFAULT true,
    first_did  bigint NOT NULL DEFAULT nextval('dids_id_seq'),  -- What is new is told by id, since clocks go wrong.
    next_did   bigint,  -- Set while it is being applied to existing data.
    expires_at timestamptz,
    created_at timestamptz NOT NULL DEFAULT now(),
    updated_at timestamptz NOT NULL DEFAULT now(),
    UNIQUE (account, name)
);

CREATE VIEW live_subscriptions AS SELECT * FROM subscriptions WHERE active AND coalesce(expires_at > now(), true);

-- Collections that are new or have new metadata, and that the subscriptions have yet to see.
CREATE TABLE unmatched (
    id   bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    did  bigint NOT NULL,
    anew boolean NOT NULL DEFAULT false  -- Whatever its age, and even if it was matched before.
) WITH (autovacuum_vacuum_cost_delay = 0,
    autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 1000, vacuum_truncate = false);

-- The row outlives its rules, so that a rule which someone removed is not made again.
CREATE TABLE matches (
    subscription bigint NOT NULL REFERENCES subscriptions ON DELETE CASCADE,
    did          bigint NOT NULL,
    due          timestamptz DEFAULT now(),  -- NULL once its rules are made.
    attempts     integer NOT NULL DEFAULT 0,
    error        text,
    PRIMARY KEY (subscription, did)
);
CREATE INDEX matches_due ON matches (due) WHERE due IS NOT NULL;

-- Every id under which a rule was ever accepted. A request can arrive after its repeat, for instance from an API
-- process that was paused, and must not bring back a rule that has ended meanwhile.
CREATE TABLE stated_rules (uuid uuid PRIMARY KEY);
-- Likewise, so that a late request to erase cannot override an undo.
CREATE TABLE erasure_requests (uuid uuid PRIMARY KEY);
