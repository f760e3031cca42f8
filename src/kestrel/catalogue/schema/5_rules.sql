-- Rules, their placements and pending work, and subscriptions.

CREATE TABLE rules (
    id                bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    uuid              uuid NOT NULL UNIQUE,  -- The id that users see.
    did               bigint NOT NULL,
    account           integer NOT NULL,
    clauses           jsonb NOT NULL,  -- [{copies, expression, distinct_sites}]; no two share a replica.
    grouping          text NOT NULL CHECK (grouping IN ('ALL', 'DATASET', 'NONE')),
    stores            integer[],  -- The chosen stores, unless they are chosen for each dataset or file.
    weight            text,
    source_expression text,
    activity          text NOT NULL,
    priority          smallint NOT NULL,
    locked            boolean NOT NULL,
    purge             boolean NOT NULL,
    comment           text,
    subscription      bigint,
    expires_at        timestamptz,
    created_at        timestamptz NOT NULL DEFAULT catalogue_now(),
    updated_at        timestamptz NOT NULL DEFAULT catalogue_now(),
    ended             boolean NOT NULL DEFAULT false,  -- The row goes once its locks have.
    shortfall         text,  -- Why some copies could not be placed.
    announced         text NOT NULL DEFAULT 'REPLICATING',  -- The last state told to the event feed.
    stuck_since       timestamptz,
    erases            boolean NOT NULL DEFAULT false,  -- Its expiry erases its DID: the owner's "delete after".
    by_upload         boolean NOT NULL DEFAULT false,  -- Made with an upload, so such an erasure ends it too.
    -- Beside `clauses`, if some end before their rule does. NULL for a clause that lasts as long as the rule.
    clause_ends       timestamptz[],
    order_giver       integer,  -- The order of a "delete after". They mean nothing unless `erases` is set.
    order_person      text,
    order_serial      bigint,
    gained            bigint,  -- When it passed to its account, in `orders_and_rights`. An older order does not end it.
    -- The public id of a rule that an erasure has ended. Its row gives up `uuid` if the rule comes back.
    was               uuid,
    -- Set if one of the rule's ends was given as a date: how far the time of day was ahead of the catalogue's clock
    -- then. That clock may have been fast, so such a rule's ends come only once the time of day has reached them too.
    wall_ahead        interval,
    moves             jsonb,  -- A list of `model.rules.Move`, or NULL. They change with the rule's row, and go where it goes.
    worded_at         timestamptz,  -- When its owner chose its expressions, if not at `created_at`.
    notify            text NOT NULL DEFAULT 'N',
    meta              text,  -- JSON.
    completed         boolean NOT NULL DEFAULT false,  -- The feed has had its `rule.complete`. Only its home knows.
    paused            boolean NOT NULL DEFAULT false,  -- None of its copies begin, but for repairs.
    awaits_upload     boolean NOT NULL DEFAULT false,  -- `by_upload` is only presumed, and an erasure does not go by it.
    timed_at          timestamptz NOT NULL DEFAULT catalogue_now(),  -- Its ends allow for other cells' outages until then.
    tapes             smallint,  -- How many of its copies are on tape. NULL if each dataset or file keeps its own.
    ignore_availability boolean NOT NULL DEFAULT false,
    tenths            smallint NOT NULL DEFAULT 0  -- With notify = P: as in its last `rule.progress`. Only its home knows.
) WITH (fillfactor = 80);
CREATE UNIQUE INDEX rules_did ON rules (did, account, md5(clauses::text)) WHERE NOT ended;
CREATE INDEX rules_account ON rules (account, id);
CREATE INDEX rules_expiry ON rules (expires_at) WHERE expires_at IS NOT NULL AND NOT locked AND NOT ended;
CREATE INDEX rules_short ON rules (id) WHERE shortfall IS NOT NULL;
CREATE INDEX rules_stuck ON rules (stuck_since) WHERE stuck_since IS NOT NULL;

CREATE FUNCTION earliest(timestamptz[]) RETURNS timestamptz LANGUAGE sql IMMUTABLE STRICT
RETURN (SELECT min(moment) FROM unnest($1) moment);
CREATE INDEX rules_clause_end ON rules (earliest(clause_ends)) WHERE clause_ends IS NOT NULL AND NOT locked AND NOT ended;
CREATE INDEX rules_spread ON rules (id) WHERE stores IS NULL;
CREATE INDEX rules_erasing ON rules (account, did) WHERE erases AND NOT ended;
CREATE INDEX rules_erasing_giver ON rules (order_giver, did) WHERE erases AND NOT ended AND order_giver <> account;
CREATE INDEX rules_was ON rules (was) WHERE was IS NOT NULL;
CREATE INDEX rules_sources ON rules (md5(source_expression), id) WHERE source_expression IS NOT NULL AND NOT ended;
-- The rules that may lack a store. One with no files shows that in no other way.
CREATE INDEX rules_open ON rules (md5(clauses::text), id) WHERE NOT ended
    AND (stores IS NULL OR cardinality(stores) < (clauses -> 0 ->> 'copies')::int OR jsonb_array_length(clauses) > 1);

-- Narrow it by rule.
CREATE VIEW moves AS
SELECT id AS rule, source, coalesce("to", '{}') AS "to", reason, coalesce(state, 'moving') AS state, since
FROM rules, jsonb_to_recordset(moves) move (source integer, "to" jsonb, reason text, state text, since timestamptz);
CREATE INDEX rules_moved ON rules (id) WHERE moves IS NOT NULL;
CREATE INDEX rules_due ON rules (id) WHERE moves @> '[{"state": "due"}]';

-- The stores of each dataset under a container's rule with grouping DATASET.
CREATE TABLE placements (
    rule      bigint NOT NULL,
    dataset   bigint NOT NULL,
    stores    integer[] NOT NULL,
    -- When these stores were chosen, if not before this migration. A choice that is older than a move is no part of it.
    chosen_at timestamptz DEFAULT catalogue_now(),
    PRIMARY KEY (rule, dataset)
);
CREATE INDEX placements_at ON placements USING gin (stores) WITH (gin_pending_list_limit = 256);

-- The collections that each store's last rebalance moves, and their rules. Only its progress is read from this.
CREATE TABLE rebalanced (
    store integer NOT NULL,
    did   bigint NOT NULL,
    rule  bigint NOT NULL,
    since timestamptz NOT NULL DEFAULT catalogue_now(),
    -- What was at the store then. Of rows that move together, the first has it all. NULL if version 0.4 began it.
    files bigint,
    bytes bigint,
    asked bigint[] NOT NULL DEFAULT '{}',  -- The amounts of all commands that it has counted for.
    PRIMARY KEY (store, did, rule)
);

-- Quota promised to a rule whose locks are not all made.
CREATE TABLE reservations (
    rule    bigint NOT NULL,
    store   integer NOT NULL,
    account integer NOT NULL,
    bytes   bigint NOT NULL CHECK (bytes >= 0),
    -- Which files a reservation is for: those that had joined in this snapshot, or in that transaction. NULL for any.
    counted pg_snapshot,
    made_by xid8 NOT NULL DEFAULT pg_current_xact_id(),
    PRIMARY KEY (rule, store)
) WITH (autovacuum_vacuum_cost_delay = 0, autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 500,
    vacuum_truncate = false);
CREATE INDEX reservations_account ON reservations (account);

-- Files whose locks may be out of date: those listed, or else those beneath `did` with ids in the range.
CREATE TABLE pending (
    id          bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    did         bigint NOT NULL,
    rule        bigint,  -- NULL for every rule.
    files       bigint[],
    first_file  bigint NOT NULL DEFAULT 0,
    last_file   bigint NOT NULL DEFAULT 9223372036854775807,
    size        bigint NOT NULL,  -- About how many files.
    bulk        boolean NOT NULL,
    releasing   boolean NOT NULL DEFAULT false,  -- It can only remove locks, so the reaper need not wait for it.
    account     integer,  -- Whose turns it uses up, if anyone's.
    turn        timestamptz NOT NULL DEFAULT catalogue_now(),  -- Only an order: a row is taken early if nothing else waits.
    -- A walk of a wide container takes its members in pages. This is the last of those that it has taken.
    after_child bigint NOT NULL DEFAULT 0
) WITH (autovacuum_vacuum_cost_delay = 0, autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 500,
    vacuum_truncate = false);
CREATE INDEX pending_turn ON pending (bulk, turn, id);
CREATE INDEX pending_account ON pending (account, bulk, turn) WHERE account IS NOT NULL;
CREATE INDEX pending_did ON pending (did);
CREATE INDEX pending_rule ON pending (rule) WHERE rule IS NOT NULL;
-- Work that is for every rule, from which a container's rules learn that they are not settled.
CREATE INDEX pending_for_all ON pending (did) WHERE rule IS NULL;

-- Rules whose state may have changed.
CREATE TABLE stirred (
    id    bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    rules bigint[] NOT NULL,
    -- How long the evaluator's work has waited shows an evaluator that runs and gets nowhere.
    since timestamptz NOT NULL DEFAULT catalogue_now(),
    -- In place of `rules`: all above this. They are looked up later, since one may be stated while this row commits.
    collection bigint
) WITH (autovacuum_vacuum_cost_delay = 0, autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 1000,
    vacuum_truncate = false);

-- Every id under which a rule was accepted, until `rules.keep_ids` after its end. A request can arrive after its
-- repeat, for instance from an API process that was paused, and must not bring back a rule that has ended meanwhile.
CREATE TABLE stated_rules (
    uuid     uuid PRIMARY KEY,
    -- What was asked under each id, so that only that same request counts as a repeat. Unknown for earlier rules.
    did      bigint,
    digest   bigint,
    ended_at timestamptz  -- When its row in `rules` went, or else the upgrade that began to note that.
);
CREATE INDEX stated_rules_ended ON stated_rules (ended_at) WHERE ended_at IS NOT NULL;

CREATE FUNCTION note_ended_ids() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    UPDATE stated_rules SET ended_at = catalogue_now() WHERE uuid = ANY(ARRAY(SELECT uuid FROM gone));
    RETURN NULL;
END $$;

CREATE TRIGGER ended AFTER DELETE ON rules REFERENCING OLD TABLE AS gone EXECUTE FUNCTION note_ended_ids();

-- `rules.stores`, turned round. An index on the array could not be read in pages.
CREATE TABLE store_rules (rule bigint NOT NULL, store integer NOT NULL, PRIMARY KEY (store, rule));

CREATE TABLE subscriptions (
    id             bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    account        integer NOT NULL REFERENCES accounts,
    name           text NOT NULL,
    filter         jsonb NOT NULL,
    rules          jsonb NOT NULL,
    comment        text,
    priority       smallint NOT NULL,
    active         boolean NOT NULL DEFAULT true,
    first_did      bigint NOT NULL DEFAULT nextval('dids_id_seq'),  -- What is new is told by id, since clocks go wrong.
    next_did       bigint,  -- Set while it is being applied to existing data.
    expires_at     timestamptz,
    created_at     timestamptz NOT NULL DEFAULT catalogue_now(),
    updated_at     timestamptz NOT NULL DEFAULT catalogue_now(),  -- It changes only with the `as_of` of `readings`.
    -- A match that was made under an earlier filter is tried against today's before it makes a rule.
    filter_version integer NOT NULL DEFAULT 0,
    active_until   timestamptz,  -- When it was last made inactive. It still takes the collections that were offered before that.
    -- The ids in `unmatched` that came while it was inactive or had expired, as noted when it was next changed.
    passed_over    int8multirange NOT NULL DEFAULT '{}'::int8multirange,
    readings       jsonb NOT NULL DEFAULT '[]',
    -- How often `next_did` was set back, and whether ever to the very beginning. Other cells set theirs by these.
    walks          integer NOT NULL DEFAULT 0,
    retroactive    boolean NOT NULL DEFAULT false,
    expired        boolean,  -- True or NULL. With several cells, cell 0 sets it once `expires_at` has come there.
    UNIQUE (account, name)
);
CREATE INDEX subscriptions_catching_up ON subscriptions (next_did) WHERE next_did IS NOT NULL;

-- Collections that are new or have new metadata, and that the subscriptions have yet to see.
CREATE TABLE unmatched (
    id       bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    did      bigint NOT NULL,
    anew     boolean NOT NULL DEFAULT false,  -- Whatever its age, and even if it was matched before.
    since    timestamptz NOT NULL DEFAULT catalogue_now(),
    metadata jsonb  -- The collection's metadata when it was offered, which may change again before the subscriptions look.
) WITH (autovacuum_vacuum_cost_delay = 0, autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 1000,
    vacuum_truncate = false);

-- The row outlives its rules, so that a rule which someone removed is not made again.
CREATE TABLE matches (
    subscription   bigint NOT NULL REFERENCES subscriptions ON DELETE CASCADE,
    did            bigint NOT NULL,
    due            timestamptz DEFAULT catalogue_now(),  -- NULL once its rules are made.
    attempts       integer NOT NULL DEFAULT 0,
    error          text,
    -- While some of a match's rules are refused: the digests of the templates whose rules were made.
    made           bigint[] NOT NULL DEFAULT '{}',
    -- The order in which matches that are due are served. Those that come in a crowd stand further back.
    turn           timestamptz NOT NULL DEFAULT catalogue_now(),
    filter_version integer NOT NULL DEFAULT 0,
    dropped        boolean NOT NULL DEFAULT false,  -- A new filter left it out while it waited.
    on_record      boolean NOT NULL DEFAULT true,  -- `matched_states` has each time that it matched during this wait.
    PRIMARY KEY (subscription, did)
);
CREATE INDEX matches_due ON matches (due) WHERE due IS NOT NULL;
CREATE INDEX matches_waiting ON matches (did) WHERE due IS NOT NULL;
CREATE INDEX matches_turn ON matches (turn) WHERE due IS NOT NULL;

-- A collection's whole metadata at a time when it matched those subscriptions. It stays while one of the matches waits.
CREATE TABLE matched_states (
    id            bigint GENERATED ALWAYS AS IDENTITY,
    did           bigint NOT NULL,
    subscriptions bigint[] NOT NULL,
    metadata      jsonb NOT NULL,
    PRIMARY KEY (did, id)
);

-- Files whose keeper may have changed.
CREATE TABLE keeper_doubts (
    id   bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    file bigint NOT NULL
) WITH (autovacuum_vacuum_cost_delay = 0, autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 1000,
    vacuum_truncate = false);

-- Scopes that have changed hands, and their datasets, whose files are yet to be put into keeper_doubts.
CREATE TABLE keeper_walks (
    id         bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    scope      text,
    after_name text NOT NULL DEFAULT '',
    dataset    bigint,
    after_file bigint NOT NULL DEFAULT 0,
    CHECK (num_nonnulls(scope, dataset) = 1)
);

-- Why files were still at the store, in the last whole pass and in the current one.
CREATE TABLE drain_remains (
    store   integer NOT NULL REFERENCES drains(store) ON DELETE CASCADE,
    pass    integer NOT NULL,
    cause   text NOT NULL,
    rule    bigint NOT NULL,  -- 0 unless the cause is a rule.
    files   bigint NOT NULL,
    bytes   bigint NOT NULL,
    example text NOT NULL,
    refusal text,
    PRIMARY KEY (store, pass, cause, rule)
);

-- The rules that carry last copies away. Each ends when its file has left the stores that are being drained.
CREATE TABLE drain_moves (file bigint NOT NULL, rule bigint NOT NULL, store integer NOT NULL, PRIMARY KEY (file, rule));

-- The copies of each rule that lie in the buffer of a tape store that is down. The evaluator counts them again and again.
CREATE TABLE buffered (
    rule          bigint NOT NULL,
    store         integer NOT NULL,
    files         bigint NOT NULL,
    bytes         bigint NOT NULL,
    failing_since timestamptz,  -- Null if the store is down.
    PRIMARY KEY (rule, store)
);

-- The stores at which some files of a rule met another rule's separate copy. It leaves them if it can.
CREATE TABLE clashes (
    rule    bigint NOT NULL,
    dataset bigint NOT NULL,  -- 0 if the rule has the same stores for all its files.
    store   integer NOT NULL,
    tried   boolean NOT NULL DEFAULT false,  -- The rule has been placed again since.
    PRIMARY KEY (rule, dataset, store)
);

-- The rules for which a tape stands in for a disk. They are placed again at doubling intervals.
CREATE TABLE extra_tapes (
    rule  bigint PRIMARY KEY,
    since timestamptz NOT NULL DEFAULT catalogue_now(),
    due   timestamptz NOT NULL,
    seen  boolean NOT NULL DEFAULT true  -- Since the rule was last placed.
);
CREATE INDEX extra_tapes_due ON extra_tapes (due);

-- An account's walks have their turns a millisecond apart for each file, so that other accounts' fit between them.
-- A large walk counts as one transaction's worth, since it is cut up and its parts then take turns.
CREATE FUNCTION length_of_turn(size numeric) RETURNS interval LANGUAGE sql IMMUTABLE
RETURN least(size, 2000)::float8 * interval '1 ms';

CREATE FUNCTION next_turn(of_account integer, in_bulk boolean) RETURNS timestamptz LANGUAGE sql STABLE
RETURN greatest(catalogue_now(), (SELECT turn + length_of_turn(size) FROM pending
                        WHERE account = of_account AND bulk = in_bulk AND turn > catalogue_now() - interval '2 s'
                        ORDER BY turn DESC LIMIT 1));

-- What an account pays for, by store. With `in_total`, its totals will do, and have no store.
-- `with_held` adds the uploads and last copies that no lock pays for.
CREATE FUNCTION charges_of(payer integer, in_total boolean, with_held boolean) RETURNS TABLE (store integer, bytes bigint)
LANGUAGE sql STABLE AS $$
    SELECT NULL::int, bytes FROM counters WHERE in_total AND kind = 'charged' AND subject = payer AND (part = 0 OR with_held)
    UNION ALL SELECT part, bytes FROM counters WHERE NOT in_total AND kind = 'usage' AND subject = payer
    UNION ALL SELECT part, bytes FROM counters WHERE NOT in_total AND with_held AND kind IN ('held', 'fresh') AND subject = payer
    UNION ALL SELECT store, bytes FROM reservations WHERE account = payer
$$;

-- A subscription's end, unless this cell has yet to hear that cell 0's clock has reached it.
CREATE FUNCTION known_end(expires_at timestamptz, expired boolean) RETURNS timestamptz LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN CASE WHEN expired OR (SELECT id FROM this_cell) = 0 THEN expires_at END;
END $$;

CREATE VIEW live_subscriptions AS
SELECT * FROM subscriptions WHERE active AND coalesce(known_end(expires_at, expired) > catalogue_now(), true);

CREATE FUNCTION list_new_rules() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO store_rules SELECT DISTINCT id, unnest(stores) FROM added;
    RETURN NULL;
END $$;

CREATE TRIGGER stated AFTER INSERT ON rules REFERENCING NEW TABLE AS added EXECUTE FUNCTION list_new_rules();

CREATE FUNCTION relist_rule() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    DELETE FROM store_rules WHERE store = ANY(OLD.stores) AND rule = OLD.id;
    IF NEW.stores IS NOT NULL THEN
        INSERT INTO store_rules SELECT DISTINCT NEW.id, unnest(NEW.stores);
    END IF;
    RETURN NULL;
END $$;

CREATE TRIGGER moved AFTER UPDATE OF stores ON rules FOR EACH ROW WHEN (OLD.stores IS DISTINCT FROM NEW.stores)
EXECUTE FUNCTION relist_rule();

CREATE TRIGGER dropped AFTER DELETE ON rules FOR EACH ROW EXECUTE FUNCTION relist_rule();

CREATE FUNCTION number_gain() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.gained := next_serial();
    RETURN NEW;
END $$;

CREATE TRIGGER given_away BEFORE UPDATE OF account ON rules FOR EACH ROW WHEN (OLD.account <> NEW.account)
EXECUTE FUNCTION number_gain();

-- Whether a collection and all beneath it are closed. Being stable, it reads its caller's snapshot.
CREATE FUNCTION all_closed(top bigint) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN NOT EXISTS (SELECT FROM beneath(top) b WHERE (SELECT open FROM collections WHERE id = b.did));
END $$;

-- A rule can become complete though none of its locks changes: when something beneath it closes, or leaves.
CREATE FUNCTION stir_above_closed() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO stirred (rules, collection) VALUES ('{}', NEW.id);
    RETURN NULL;
END $$;

CREATE TRIGGER closed AFTER UPDATE ON collections FOR EACH ROW WHEN (OLD.open AND NOT NEW.open)
EXECUTE FUNCTION stir_above_closed();

CREATE FUNCTION stir_above_unlinked() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO stirred (rules, collection) SELECT '{}', parent FROM ended GROUP BY parent;
    RETURN NULL;
END $$;

CREATE TRIGGER unlinked AFTER DELETE ON links REFERENCING OLD TABLE AS ended
    FOR EACH STATEMENT EXECUTE FUNCTION stir_above_unlinked();
