-- Orders to erase, their windows, and what an undo needs.

CREATE TYPE erasure_stage AS ENUM ('scheduled', 'waiting', 'window', 'final');

CREATE TABLE erasures (
    did         bigint PRIMARY KEY,
    account     integer NOT NULL,  -- The owner in whose name it is erased.
    person      text,
    cause       text NOT NULL CHECK (cause IN ('erase', 'lifetime', 'delete after', 'held', 'with its dataset')),
    stage       erasure_stage NOT NULL,
    asked_at    timestamptz NOT NULL DEFAULT catalogue_now(),
    due         timestamptz NOT NULL,  -- When it begins, is looked at again, or becomes final.
    ended       jsonb NOT NULL DEFAULT '[]',  -- The rules that it ended, which an undo states again.
    giver       integer NOT NULL,  -- The account that ordered it: the owner, or an administrator.
    window_from timestamptz,  -- When its undo window last began.
    held_at     integer,  -- The store at which it was chosen as a held copy.
    serial      bigint NOT NULL DEFAULT next_serial(),
    timed_at    timestamptz NOT NULL DEFAULT catalogue_now()  -- `due` allows for other cells' outages until then.
);
CREATE INDEX erasures_due ON erasures (stage, due);
CREATE INDEX erasures_account ON erasures (account, did);
CREATE INDEX erasures_giver ON erasures (giver, did) WHERE giver <> account;
CREATE INDEX erasures_of_scratch ON erasures (did) WHERE person = 'scratch policy';
-- Only these keep copies on disk.
CREATE INDEX erasures_with_sources ON erasures (did) WHERE ended @? '$[*].terms.source_expression ? (@ != null)';

-- A DID's other orders. Each ends its rules when its time comes, and one takes over if the erasure's own lapses.
-- They change only under the lock of the erasure's row.
CREATE TABLE queued_orders (
    did      bigint NOT NULL,
    serial   bigint NOT NULL,
    account  integer NOT NULL,
    giver    integer NOT NULL,
    person   text,
    cause    text NOT NULL,
    held_at  integer,
    due      timestamptz NOT NULL,
    timed_at timestamptz NOT NULL,
    begun    boolean NOT NULL,
    PRIMARY KEY (did, serial)
);
CREATE INDEX queued_orders_due ON queued_orders (due) WHERE NOT begun;

CREATE VIEW all_orders AS
SELECT did, serial, account, giver, person, cause, held_at, due, timed_at, stage::text <> 'scheduled' AS begun, asked_at
FROM erasures UNION ALL SELECT *, timed_at FROM queued_orders;

-- A mark's order is stored as a held copy's, by a person of this name.
CREATE FUNCTION cause_of(cause text, person text) RETURNS text LANGUAGE sql IMMUTABLE AS $$
    SELECT CASE WHEN cause = 'held' AND person = 'scratch policy' THEN 'scratch' ELSE cause END
$$;

-- For files at stores that are marked as scratch space: whether their owners sent them there.
CREATE TABLE scratch_origins (file bigint PRIMARY KEY, sent boolean NOT NULL);

-- So that a late request to erase cannot override an undo.
CREATE TABLE erasure_requests (uuid uuid PRIMARY KEY);

-- What starts anew the undo windows of a DID and of all beneath it. Writers only append here, so they neither wait for
-- erasures nor look for them. An erasure takes the latest into `window_from` when its time seems to be up.
CREATE TABLE window_restarts (did bigint NOT NULL, at timestamptz NOT NULL DEFAULT catalogue_now());
CREATE INDEX window_restarts_did ON window_restarts (did, at);
CREATE INDEX window_restarts_at ON window_restarts (at);

-- Orders on files that were uploaded or attached again afterwards. Writers only append here, since they hold the file,
-- and the expirer takes an erasure's row first.
CREATE TABLE withdrawn_orders (did bigint NOT NULL, serial bigint NOT NULL);
CREATE INDEX withdrawn_orders_did ON withdrawn_orders (did);

-- The placements of the rules that a container's erasure has ended.
CREATE TABLE ended_placements (
    did     bigint NOT NULL,
    rule    uuid NOT NULL,
    dataset bigint NOT NULL,
    stores  integer[] NOT NULL
);
CREATE INDEX ended_placements_did ON ended_placements (did);

-- Where each rule that an erasure has ended had a file locked. A rule that comes back takes those locks again.
-- The rule is known by its public id, which stays the same however often it is ended and stated again.
CREATE TABLE former_locks (
    file   bigint NOT NULL,
    rule   uuid NOT NULL,
    stores integer[] NOT NULL,
    PRIMARY KEY (file, rule)
);
CREATE INDEX former_locks_rule ON former_locks (rule);

-- The rules that may have such rows, and when to see whether those are still wanted.
CREATE TABLE former_rules (
    rule uuid PRIMARY KEY,
    did  bigint NOT NULL,
    due  timestamptz NOT NULL DEFAULT (catalogue_now() + '1 day')
);
CREATE INDEX former_rules_due ON former_rules (due);

-- The values of `erasure.window` that were lowered. Each holds for the windows that began until then.
CREATE TABLE former_windows (length interval NOT NULL, until timestamptz NOT NULL DEFAULT catalogue_clock());

-- When a window on this DID that began at that moment ends, if the setting is now as given.
CREATE FUNCTION window_after(bigint, timestamptz, interval) RETURNS timestamptz LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN $2 + greatest($3, (SELECT max(length) FROM former_windows WHERE until >= $2)) + time_lost($1, $2);
END $$;

-- Under each length that windows have had, the last thing that started this erasure's anew.
CREATE FUNCTION restarts_of(e erasures, setting interval) RETURNS TABLE (start timestamptz, length interval)
LANGUAGE plpgsql STABLE ROWS 2 AS $$
BEGIN
    RETURN QUERY SELECT greatest(
        (SELECT max((SELECT max(at) FROM window_restarts WHERE did = up.ancestor AND at <= w.until))
         FROM above(e.did || ARRAY(SELECT dataset FROM datasets_of(e.did))) up),
        (SELECT max(at) FROM rights_given WHERE account = e.account AND at <= w.until),
        (SELECT restarted FROM clock WHERE restarted <= w.until)), w.length
    FROM (TABLE former_windows UNION ALL SELECT setting, 'infinity') w;
END $$;

-- When a window ends. One that is open grows with the setting, and never shrinks.
CREATE FUNCTION window_end(e erasures, setting interval) RETURNS timestamptz LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN greatest(e.due + time_lost(e.did, e.timed_at), window_after(e.did, e.window_from, setting),
        (SELECT max(window_after(e.did, start, setting)) FROM restarts_of(e, setting)
         WHERE start > coalesce(e.window_from, '-infinity')));
END $$;

-- Whether a rule may still want its former locks: its erasure can be undone, or it is back and not yet met.
CREATE FUNCTION may_return(rule_id uuid) RETURNS boolean LANGUAGE sql STABLE
RETURN EXISTS (SELECT FROM former_rules f JOIN erasures e ON e.did = f.did
               WHERE f.rule = rule_id AND e.stage <> 'final'
                   AND e.ended @> jsonb_build_array(jsonb_build_object('uuid', rule_id)))
    OR EXISTS (SELECT FROM rules WHERE uuid = rule_id AND moves @> '[{"reason": "undo"}]');

-- An erasure is called off in many ways, and this misses none.
CREATE FUNCTION doubt_keeper() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO keeper_doubts (file) VALUES (OLD.did);
    RETURN NULL;
END $$;

CREATE TRIGGER waits AFTER UPDATE ON erasures FOR EACH ROW
WHEN ((OLD.stage = 'waiting') <> (NEW.stage = 'waiting')) EXECUTE FUNCTION doubt_keeper();

CREATE TRIGGER called_off AFTER DELETE ON erasures FOR EACH ROW WHEN (OLD.stage = 'waiting') EXECUTE FUNCTION doubt_keeper();

-- With several cells, the orders by which collections were erased. A cell that is restored may have to repeat one.
CREATE TABLE spent_orders (
    did     bigint PRIMARY KEY,
    account integer NOT NULL,
    giver   integer NOT NULL,
    person  text,
    cause   text NOT NULL,
    serial  bigint NOT NULL
);
