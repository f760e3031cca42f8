-- Stores, settings and keys: small tables that every process caches. Any change raises the version, which each transaction checks.

CREATE TABLE grid_version (version bigint NOT NULL);

CREATE TABLE settings (key text PRIMARY KEY, value text NOT NULL);

CREATE TABLE signing_keys (
    id          text PRIMARY KEY,
    private_pem text NOT NULL,
    signs_from  timestamptz NOT NULL DEFAULT now()  -- Published at once; the newest whose time has come signs.
);

CREATE FUNCTION first_catalogue_now() RETURNS timestamptz LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN set_config('kestrel.now', to_json(catalogue_clock()) #>> '{}', true);
END $$;

-- In the place of now(): the catalogue's time when the transaction first asked. It is inlined, and reads no table again.
CREATE FUNCTION catalogue_now() RETURNS timestamptz LANGUAGE sql STABLE
RETURN coalesce(nullif(current_setting('kestrel.now', true), '')::timestamptz, first_catalogue_now());

CREATE FUNCTION new_marker() RETURNS text LANGUAGE sql
RETURN '.kestrel-' || left(md5(gen_random_uuid()::text), 16);

CREATE TABLE stores (
    id                 integer GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    name               text NOT NULL UNIQUE,
    url                text NOT NULL,
    tape               boolean NOT NULL DEFAULT false,
    attributes         jsonb NOT NULL DEFAULT '{}',
    capacity           bigint,
    cache              boolean NOT NULL DEFAULT false,
    settling           interval NOT NULL DEFAULT '10 minutes',
    max_inbound        integer NOT NULL DEFAULT 200,
    max_outbound       integer NOT NULL DEFAULT 200,
    can_read           boolean NOT NULL DEFAULT true,
    can_write          boolean NOT NULL DEFAULT true,
    can_delete         boolean NOT NULL DEFAULT true,
    draining           boolean NOT NULL DEFAULT false,
    sick_reading_since timestamptz,
    sick_writing_since timestamptz,
    sickness           text,
    marker             text,
    rooted_at          timestamptz NOT NULL DEFAULT catalogue_now(),
    kind               text,
    downtimes          timestamptz[] NOT NULL DEFAULT '{}',  -- Pairs of start and end, in order.
    -- Further addresses of a store's root, such as root://HOST//PATH/, which look-ups give on request.
    read_urls          text[] NOT NULL DEFAULT '{}',
    space_report       text,  -- A URL, 'none', or NULL for the usual way of its kind.
    reported_capacity  bigint,  -- Its free space, and what Kestrel had there when it read that.
    reported_at        timestamptz,
    report_problem     text,
    token_base         text,  -- The path from which a store counts the paths in our tokens, if that is not the path of its URL.
    failed_test        text,  -- What the store's last test found wrong. While it is set, the store gets no new rules.
    full_until         timestamptz,  -- It has refused copies for lack of room, and counts as full until then.
    report_stamp       double precision,  -- The last space report's own timestamp, which tells it from the next.
    full_with          bigint,  -- The bytes that Kestrel had there when it last refused a copy for lack of room.
    full_limit         bigint,  -- Its capacity then.
    reopened_at        timestamptz,  -- When the last downtime ended that is no longer in `downtimes`.
    marked_at          text[] NOT NULL DEFAULT '{}',  -- The marker's URLs at data servers that have had it.
    unmarked           text[] NOT NULL DEFAULT '{}',  -- The marker's URLs at data servers that lack it now.
    next_marker        text NOT NULL DEFAULT new_marker(),  -- It becomes `marker` when one is wanted and this shows.
    former_markers     text[] NOT NULL DEFAULT '{}',  -- Those on which another cluster may rely. They are to go.
    shows              jsonb NOT NULL DEFAULT '{}',  -- Other stores' markers that it shows: by path, that store's id.
    heirs              text,  -- An expression.
    heirs_at           timestamptz,  -- When they were named.
    -- The operator's choice of how uploads are put out of their writers' reach. NULL for the usual way of the store's
    -- kind.
    seal               text CHECK (seal IN ('move', 'copy')),
    fresh_sums         boolean NOT NULL DEFAULT false,  -- The site's word that each checksum comes from a reading of the file.
    -- What the last trial found: whether a move shuts a writer out, at which data servers if it is a cluster, and else
    -- why not. A store with neither has not been tried. `syncs` says that Kestrel's checksum program answered.
    moves_safely       boolean NOT NULL DEFAULT false,
    moving_servers     text[] NOT NULL DEFAULT '{}',
    move_problem       text,
    syncs              boolean NOT NULL DEFAULT false,
    -- What Kestrel wrote at a store and listed after this was checked after a look at the marker that the store has
    -- now.
    marker_since       timestamptz,
    keys               text,  -- Of an S3 store: the key's id, its secret and the region, with spaces between.
    adopts             boolean DEFAULT false,  -- Set before any cell registers a site's path there. NULL if unknown.
    exclusive          boolean,  -- The operator's word that only Kestrel writes there. NULL if not asked for this URL.
    unsearched         integer[],  -- Earlier stores that may lie within it, or it within them, until the search has ended.
    redirects_plain    boolean,  -- It has sent a reader to plain http.
    sync               text CHECK (sync IN ('trusted', 'off')),  -- The operator's word. Without one, its trial decides.
    syncs_on_request   boolean NOT NULL DEFAULT false,  -- Its trial has synced a file over root://, or else says why not.
    sync_problem       text,
    readers            text[],  -- The URLs of the readers at its site.
    reader_tests       jsonb,  -- By reader: what its last trial found wrong, or '' if it passed.
    tls_doors          text[] NOT NULL DEFAULT '{}'  -- Only 0.6 reads it.
);

CREATE TABLE restores (
    replaced text PRIMARY KEY,  -- The database that was the catalogue until then.
    at       timestamptz NOT NULL DEFAULT now(),
    since    timestamptz NOT NULL,  -- The backup has all that is older.
    compared boolean NOT NULL DEFAULT false,  -- Until then, deletion cannot be resumed.
    covered  boolean NOT NULL DEFAULT false,  -- A later catalogue has taken over what it had spared.
    trusted  boolean NOT NULL DEFAULT false,  -- The operator said that nothing was undone after the backup.
    first_serial bigint  -- Orders from this one on were given to the restored catalogue, and are not in doubt.
);

-- The backups that were restored on the way to this catalogue, in order.
CREATE TABLE origins (
    id     integer PRIMARY KEY,
    moment timestamptz NOT NULL,  -- How far the backup went,
    mark   timestamptz NOT NULL,  -- and its newest dump mark.
    began  timestamptz,  -- When it was swapped in,
    grid   text  -- and its grid then, as JSON.
);

-- What each name had in the last of them.
CREATE TABLE origin_facts (
    did   bigint NOT NULL,
    block bigint NOT NULL,  -- Its members' ids >> 14. Or -1 for its metadata, -2 for its rules, and -3 if it was closed.
    facts bigint[] NOT NULL,  -- Those ids, or hashes.
    PRIMARY KEY (did, block)
);

-- The same for the metadata that was packed, as in `metadata_blocks`.
CREATE TABLE origin_blocks (block bigint, key text, places bytea NOT NULL, vals jsonb NOT NULL, PRIMARY KEY (block, key));

-- A store as it was before a change that may have put it outside some rules.
CREATE TABLE drifts (
    id         bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    store      integer NOT NULL REFERENCES stores ON DELETE CASCADE,
    tape       boolean NOT NULL,
    attributes jsonb NOT NULL,
    next_rule  bigint NOT NULL DEFAULT 0  -- The rules before this one have been re-placed.
);

-- A drain walks over the store's replicas in passes, until there are none.
CREATE TABLE drains (
    store       integer PRIMARY KEY REFERENCES stores ON DELETE CASCADE,
    destination text NOT NULL,  -- An expression, for the copies that no rule places.
    move_rules  boolean NOT NULL,  -- Rules that allow no other store are pointed there too.
    dead        boolean NOT NULL,  -- The store will never answer again, so what is unlisted there is just forgotten.
    started_at  timestamptz NOT NULL DEFAULT catalogue_now(),
    emptied     boolean NOT NULL DEFAULT false,
    pass        integer NOT NULL DEFAULT 1,
    pass_from   timestamptz NOT NULL DEFAULT catalogue_now(),
    after_file  bigint NOT NULL DEFAULT 0
);

-- The operator's switches of a store that has no address, which count again when it gets one.
CREATE TABLE switches_aside (
    store  integer NOT NULL REFERENCES stores ON DELETE CASCADE,
    switch text NOT NULL,
    is_on  boolean NOT NULL,
    PRIMARY KEY (store, switch)
);

-- Earlier, longer values of `deletion.token_life`, each with when the last DELETE that was signed under it has landed.
CREATE TABLE former_token_lives (life interval NOT NULL, until timestamptz NOT NULL);

-- Each attribute and limit as an import last found it in Rucio, so that a repeat can tell which side has changed it.
CREATE TABLE imported_values (thing text PRIMARY KEY, value text NOT NULL);

-- The machines that back the catalogue up continuously, and how far each has come.
CREATE TABLE backups (
    writer  text PRIMARY KEY,
    folder  text NOT NULL,
    every   interval NOT NULL,
    since   timestamptz NOT NULL DEFAULT now(),
    reached timestamptz,  -- The last moment that can be restored.
    base_at timestamptz,
    error   text
);

-- What each machine's supervisor has seen of it.
CREATE TABLE machines (
    host             text PRIMARY KEY,
    seen_at          timestamptz NOT NULL,
    certificates_end timestamptz NOT NULL,  -- The first of them, by the time of day.
    disks            jsonb NOT NULL,  -- Of its catalogue nodes.
    release          text,  -- Of its supervisor and all its processes. Null if they differ.
    release_at       timestamptz  -- Before `seen_at` if a supervisor that records none has come back.
);

-- Removed stores. Rules go on naming them, and go to their heirs.
CREATE TABLE former_stores (
    id         integer PRIMARY KEY,
    name       text NOT NULL,  -- A later store may have the same.
    tape       boolean NOT NULL,
    attributes jsonb NOT NULL,
    heirs      text,
    heirs_at   timestamptz
);

-- Where a launcher has run a stand-in. A restore into another cluster changes the address of no other store.
CREATE TABLE stand_in_urls (url text PRIMARY KEY);

-- Whether the grid still has this version. If so, no store drifts until the transaction ends.
CREATE FUNCTION keep_grid(bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_advisory_xact_lock_shared(0, 3);
    IF NOT EXISTS (SELECT FROM grid_version WHERE version = $1) THEN
        RAISE serialization_failure USING MESSAGE = 'the stores or the limits changed meanwhile';
    END IF;
END $$;

-- Reads the clock so that it goes on. It waits for no other transaction, and must have one of its own.
CREATE FUNCTION keep_time() RETURNS timestamptz LANGUAGE plpgsql AS $$
DECLARE
    last clock;
    wall timestamptz;
    whole interval;
    step interval;
    owed float8;
BEGIN
    SELECT * INTO last FROM clock WHERE wall_clock() - reading NOT BETWEEN '0' AND '2 seconds' FOR UPDATE SKIP LOCKED;
    IF FOUND THEN
        PERFORM set_config('synchronous_commit', 'off', true);
        wall := wall_clock();
        whole := time_counted(wall - last.reading);
        step := whole * last.pace;
        IF step <> wall - last.reading THEN
            PERFORM FROM grid_version FOR UPDATE SKIP LOCKED;
            IF NOT FOUND THEN
                RETURN catalogue_clock();
            END IF;
            INSERT INTO clock_gaps (moment, wall) VALUES (last.moment + step, wall);
        END IF;
        -- One jump's gain is let be. Beyond that it runs the slower the more it owes, and never stands or goes back.
        owed := extract(epoch FROM last.gained - last.repaid - (whole - step));
        UPDATE clock SET reading = wall, moment = last.moment + step, counted = counted + whole,
            repaid = repaid + (whole - step), pace = CASE WHEN owed > 10 THEN least(0.5, (10 / owed) ^ 2) ELSE 1 END;
    END IF;
    RETURN catalogue_clock();
END $$;

CREATE TRIGGER changed BEFORE INSERT OR UPDATE OR DELETE ON settings EXECUTE FUNCTION raise_grid_version();

CREATE TRIGGER changed BEFORE INSERT OR UPDATE OR DELETE ON signing_keys EXECUTE FUNCTION raise_grid_version();

CREATE TRIGGER changed BEFORE INSERT OR UPDATE OR DELETE ON stores EXECUTE FUNCTION raise_grid_version();

-- The change waits for those who chose stores from the old grid, so the sweep that follows sees all their choices.
CREATE FUNCTION note_drift() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_advisory_xact_lock(0, 3);
    INSERT INTO drifts (store, tape, attributes) VALUES (OLD.id, OLD.tape, OLD.attributes);
    RETURN NULL;
END $$;

CREATE TRIGGER overlapped AFTER UPDATE ON stores FOR EACH ROW WHEN (NOT NEW.draining AND NOT OLD.shows @> NEW.shows)
EXECUTE FUNCTION note_drift();

CREATE TRIGGER drifted AFTER UPDATE ON stores FOR EACH ROW
WHEN (OLD.draining <> NEW.draining OR CASE WHEN OLD.draining THEN NEW.heirs IS DISTINCT FROM OLD.heirs
                                           ELSE NEW.tape <> OLD.tape END)
EXECUTE FUNCTION note_drift();

CREATE FUNCTION date_marker() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.marker_since := CASE WHEN NEW.marker IS NOT NULL THEN catalogue_clock() END;
    RETURN NEW;
END $$;

CREATE TRIGGER marked BEFORE UPDATE ON stores FOR EACH ROW
WHEN ((NEW.marker, NEW.url, NEW.kind) IS DISTINCT FROM (OLD.marker, OLD.url, OLD.kind)) EXECUTE FUNCTION date_marker();

-- Since when this cell has known each store to be closed for writing.
CREATE TABLE write_closures (store integer PRIMARY KEY, since timestamptz NOT NULL DEFAULT catalogue_now());

CREATE FUNCTION date_closure() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF NEW.can_write IS FALSE THEN
        INSERT INTO write_closures VALUES (NEW.id) ON CONFLICT DO NOTHING;
    ELSE
        DELETE FROM write_closures WHERE store = coalesce(NEW.id, OLD.id);
    END IF;
    RETURN NULL;
END $$;

CREATE TRIGGER closed AFTER INSERT OR UPDATE OF can_write OR DELETE ON stores FOR EACH ROW EXECUTE FUNCTION date_closure();

-- The links that fail, though both their ends answer.
CREATE TABLE broken_links (
    source      integer NOT NULL,
    destination integer NOT NULL,
    since       timestamptz NOT NULL DEFAULT catalogue_now(),
    failed_at   timestamptz NOT NULL DEFAULT catalogue_now(),
    error       text NOT NULL,
    of_recall   boolean NOT NULL,  -- Its source brings no file from tape.
    on_trial    boolean NOT NULL DEFAULT false,
    PRIMARY KEY (source, destination)
);

CREATE TRIGGER changed BEFORE INSERT OR UPDATE OR DELETE ON broken_links EXECUTE FUNCTION raise_grid_version();

-- The links on which copies move no bytes, though they do not fail. See `model.links.Stall`.
CREATE TABLE stalled_links (
    source      integer NOT NULL,
    destination integer NOT NULL,
    stall       smallint NOT NULL,
    PRIMARY KEY (source, destination)
);

CREATE TRIGGER changed BEFORE INSERT OR UPDATE OR DELETE ON stalled_links EXECUTE FUNCTION raise_grid_version();
