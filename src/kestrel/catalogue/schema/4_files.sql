-- Files with their replicas and locks. Only `copies.files` and the packer write these and `contents`, while they hold the file.
-- Per-file tables have no foreign keys, which would cost a look-up and a row lock for each file; `kestrel check` tests those references.

CREATE EXTENSION pg_trgm;

-- The value cut into records of so many bytes. As bits, their fields can be cast to numbers.
CREATE FUNCTION records(packed bytea, width integer) RETURNS SETOF bit LANGUAGE sql STABLE AS $$
    SELECT substring(bits FROM generate_series(1, length(bits), 8 * width) FOR 8 * width)
    FROM (SELECT ('x' || encode(packed, 'hex'))::varbit AS bits OFFSET 0) whole
$$;

CREATE FUNCTION unpacked_locks(bytea) RETURNS TABLE (rule bigint, store integer, account integer, leaving boolean)
LANGUAGE sql STABLE AS $$
    SELECT substring(bits FROM 1 FOR 64)::bigint, substring(bits FROM 65 FOR 32)::int,
        substring(bits FROM 97 FOR 32)::int, get_bit(bits, 135) = 1
    FROM records($1, 17) bits
$$;

-- What only some replicas have, and is searched for.
CREATE TABLE replica_notes (
    file        bigint NOT NULL,
    incarnation bigint NOT NULL,
    store       integer NOT NULL,
    cached_at   timestamptz,  -- Set while a cache keeps it without a lock: its last use.
    path        text,  -- Only for a replica that Kestrel did not write.
    -- An `Attempt` of `model/attempts.py`, as JSON. It is text because the driver cannot read jsonb within a row.
    attempt     text,
    PRIMARY KEY (file, incarnation)
);
CREATE INDEX replica_notes_cached ON replica_notes (store, cached_at) WHERE cached_at IS NOT NULL;
CREATE INDEX replica_notes_by_ending ON replica_notes ((left(reverse(path), 64) COLLATE "C")) WHERE path IS NOT NULL;

CREATE TYPE replica_state AS ENUM ('uploading', 'copying', 'archiving', 'available', 'bad', 'leftover', 'deleting');

CREATE FUNCTION replica_states() RETURNS replica_state[] LANGUAGE sql IMMUTABLE
RETURN '{uploading, copying, archiving, available, bad, leftover, deleting}'::replica_state[];

CREATE FUNCTION unpacked_time(bit) RETURNS timestamptz LANGUAGE sql STABLE
RETURN timestamptz 'epoch' + nullif($1::bigint, 0) * interval '1 microsecond';

CREATE FUNCTION unpacked_replicas(bytea) RETURNS TABLE (incarnation bigint, store integer, state replica_state,
    verified_at timestamptz, read_at timestamptz, keep_until timestamptz) LANGUAGE sql STABLE AS $$
    SELECT substring(bits FROM 1 FOR 64)::bigint, substring(bits FROM 65 FOR 32)::int,
        (replica_states())[substring(bits FROM 97 FOR 8)::int + 1], unpacked_time(substring(bits FROM 105 FOR 64)),
        unpacked_time(substring(bits FROM 169 FOR 64)), unpacked_time(substring(bits FROM 233 FOR 64))
    FROM records($1, 37) bits
$$;

CREATE TABLE file_states (
    file     bigint PRIMARY KEY,
    noted    boolean NOT NULL,  -- Some of its replicas have a row in `replica_notes`, or a path in `path_blocks`.
    replicas bytea NOT NULL,  -- 37 bytes each: incarnation 8, store 4, state 1, verified_at 8, read_at 8, keep_until 8.
    locks    bytea COMPRESSION lz4 NOT NULL,  -- 17 bytes each: rule 8, store 4, account 4, leaving 1.
    datasets bytea NOT NULL,  -- 8 bytes each. `contents` has the same pairs, to list a dataset.
    counted  boolean NOT NULL DEFAULT true  -- The counters have what it has `kept_waiting`. Not so if 0.5 wrote the row.
) WITH (fillfactor = 85);
CREATE INDEX file_states_shared ON file_states (file) WHERE length(datasets) > 8;

-- A total is the sum of its shards. `model.counts` says what subject and part are for each kind.
CREATE TYPE counter_kind AS ENUM ('content', 'present', 'rule', 'usage', 'held', 'charged', 'lost', 'stored', 'fresh',
    'spare');

CREATE TABLE counters (
    subject bigint NOT NULL,
    files   bigint NOT NULL,
    bytes   bigint NOT NULL,
    kind    counter_kind NOT NULL,
    part    integer NOT NULL,
    shard   smallint NOT NULL,
    PRIMARY KEY (kind, subject, part, shard)
) WITH (fillfactor = 60);
CREATE INDEX counters_present_at ON counters (part, subject) WHERE kind = 'present' AND part > 0;

-- Replicas that an operator has hidden from readers for a while.
CREATE TABLE outages (
    file        bigint NOT NULL,
    incarnation bigint NOT NULL,
    until       timestamptz NOT NULL,
    PRIMARY KEY (file, incarnation)
);
CREATE INDEX ON outages (until);

-- A path at which Rucio's client may have written what is not registered. The row lasts as long as the bytes.
CREATE TABLE early_paths (
    scope       text NOT NULL,
    name        text NOT NULL,
    store       integer NOT NULL,
    file        bigint NOT NULL,  -- The id in its path. No file is ever registered with it afterwards.
    incarnation bigint NOT NULL,
    signed      boolean NOT NULL DEFAULT false,  -- Bytes may be there.
    expires_at  timestamptz NOT NULL,  -- Until then it may be written, and the audit passes it by.
    server      text NOT NULL DEFAULT '',  -- At a cluster, the one data server for which its URLs are signed.
    account     integer,  -- For which it was signed for writing.
    due         timestamptz,  -- When it is next measured.
    bytes       bigint NOT NULL DEFAULT 0,  -- Seen there.
    path        text,  -- If a failed upload has left it. No URL for writing is signed for that.
    compared    bigint,  -- The file with which its bytes have been compared.
    equal       boolean NOT NULL DEFAULT false,  -- They are that file's.
    PRIMARY KEY (file, incarnation)
);
CREATE INDEX ON early_paths (scope, name, store);
CREATE INDEX early_paths_due ON early_paths (due) WHERE due IS NOT NULL;
CREATE INDEX early_paths_written ON early_paths (account) WHERE bytes > 0;

-- What `early_paths` sums to in other cells. Cell 0 has each one's word, and the others have all of that as cell 0's.
CREATE TABLE unregistered_elsewhere (
    account integer NOT NULL,
    store   integer NOT NULL,
    cell    integer NOT NULL,
    bytes   bigint NOT NULL,
    PRIMARY KEY (account, store, cell)
);

-- Paths that Kestrel did not write. Registering one and cleaning it up both insert its row, so only one of them wins.
-- A row stays once its replica has gone, if the path was handed to deletion, so that it cannot be registered.
-- It lacks the packed claims: see `4_paths.sql`.
CREATE TABLE claimed_paths (
    key        uuid NOT NULL,  -- The MD5 of the path.
    file       bigint,
    store      integer NOT NULL,
    bytes      bigint,  -- A path of the site's may be a link to any other, so such replicas must be found by their content.
    adler32    bigint,
    -- Two paths that Kestrel wrote are no links to each other, so the search for links passes over them, however many.
    own_suffix text NOT NULL DEFAULT '',
    PRIMARY KEY (key, store)
);
CREATE INDEX claimed_paths_at ON claimed_paths (store) WHERE store > 0;
CREATE INDEX claimed_paths_by_content ON claimed_paths (bytes, adler32, store) WHERE bytes IS NOT NULL;
CREATE INDEX claimed_paths_by_suffix ON claimed_paths (own_suffix, bytes, adler32, store) WHERE bytes IS NOT NULL;

-- New replicas that their store does not find, where a data server may be away. Rows are hints, and go by age.
CREATE TABLE absences (
    file        bigint NOT NULL,
    incarnation bigint NOT NULL,
    since       timestamptz NOT NULL DEFAULT catalogue_now(),
    seen_at     timestamptz NOT NULL DEFAULT catalogue_now(),
    PRIMARY KEY (file, incarnation)
);
CREATE INDEX ON absences (seen_at);

-- Bit n is set if the file `block * 512 + n` has a replica at the store, in any state.
CREATE TABLE store_files (
    block bigint NOT NULL,
    store integer NOT NULL,
    bits  bit(512) NOT NULL,
    PRIMARY KEY (store, block)
) WITH (fillfactor = 90);

-- Files that gained their first replica at a store or, where its id is negated, lost their last.
-- The row is written under the files' holds, so the changes of one file are numbered in their order.
CREATE TABLE store_changes (
    id     bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    stores integer[] STORAGE EXTERNAL NOT NULL,
    files  bigint[] STORAGE EXTERNAL NOT NULL
) WITH (toast_tuple_target = 8160, autovacuum_vacuum_cost_delay = 0, autovacuum_vacuum_scale_factor = 0,
    autovacuum_vacuum_threshold = 1000, vacuum_truncate = false);

-- The files that each transaction has changed. Written only while a long `kestrel check` is running.
CREATE TABLE changed_files (tx xid8 NOT NULL DEFAULT pg_current_xact_id(), files bigint[] NOT NULL);
CREATE INDEX ON changed_files (tx);

-- Paths that Kestrel does not want, and that a token or a request in flight may still write.
CREATE TABLE loose_paths (
    store integer NOT NULL,
    path  text NOT NULL,
    since timestamptz NOT NULL DEFAULT catalogue_now(),
    due   timestamptz NOT NULL,  -- The next look.
    until timestamptz NOT NULL,  -- No write begins after this.
    PRIMARY KEY (store, path)
);
CREATE INDEX ON loose_paths (due);

-- Files that did not fit a cache's disk when nothing more could go, with the bytes that stayed there then.
CREATE TABLE misfits (
    store integer NOT NULL,
    file  bigint NOT NULL,
    bytes bigint NOT NULL,
    at    timestamptz NOT NULL DEFAULT catalogue_now(),  -- When the file last asked for room.
    PRIMARY KEY (store, file)
);

-- Datasets' folders from which a replica has been deleted, and that may now be empty.
CREATE TABLE thinned_folders (
    store integer NOT NULL,
    path  text NOT NULL,
    since timestamptz NOT NULL DEFAULT catalogue_now(),  -- The last deletion.
    due   timestamptz NOT NULL,
    PRIMARY KEY (store, path)
);
CREATE INDEX ON thinned_folders (due);

-- The paths that were lately signed for Rucio's client to write.
CREATE TABLE signed_uploads (
    file        bigint NOT NULL,
    incarnation bigint NOT NULL,
    store       integer NOT NULL,
    account     integer NOT NULL,
    datasets    bigint[] NOT NULL,  -- The file's at that moment.
    expires_at  timestamptz NOT NULL,
    unlisted    boolean NOT NULL DEFAULT false,  -- The file had no listed copy then, so the write was not a needless repeat.
    did         text NOT NULL,  -- The row outlives its file, whose name may pass to other bytes.
    deadline    timestamptz NOT NULL,  -- When its write should have ended.
    outcome     text,  -- Of its check. See `decisions/uploads/claiming.py`.
    answered    boolean NOT NULL DEFAULT false,
    writer      text,  -- The mark of the job that was given it, if that is known.
    final       bigint,  -- These two are its attempt's, which a repeat may replace.
    server      text,
    PRIMARY KEY (file, incarnation)
);
CREATE INDEX signed_uploads_name ON signed_uploads (did, store);
CREATE INDEX ON signed_uploads (expires_at);

-- Files that are written off. They stay registered, with their remains. A row changes only under its file's hold,
-- and the file is `noted` while it has one.
CREATE TABLE write_offs (
    file     bigint PRIMARY KEY,
    bytes    bigint NOT NULL,
    adler32  bigint NOT NULL,
    at       timestamptz NOT NULL DEFAULT catalogue_now(),
    wanted   boolean NOT NULL DEFAULT false,  -- It has a dataset or a lock again, and so counts as lost.
    datasets bytea NOT NULL,  -- Those that it goes back into, packed as in `file_states`.
    serial   bigint NOT NULL DEFAULT next_serial()  -- Older orders to erase the file wait.
);
CREATE INDEX write_offs_content ON write_offs (bytes, adler32);
CREATE INDEX write_offs_wanted ON write_offs (file) WHERE wanted;

-- Files that have come back from a write-off. The rules that it ended have not, so the older orders go on waiting.
CREATE TABLE past_write_offs (file bigint PRIMARY KEY, serial bigint NOT NULL);

-- Files whose MD5 came with their registration, and was never compared with their bytes. It is shown, and proves nothing.
CREATE TABLE unchecked_md5s (file bigint PRIMARY KEY);

-- Written-off files that have a good copy again, and are yet to be put back.
CREATE TABLE returned_files (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, file bigint NOT NULL);
CREATE INDEX dids_collection_text ON dids USING gin (name gin_trgm_ops) WITH (gin_pending_list_limit = 256)
WHERE kind <> 'file';

-- The files that were registered at this path, at an ending of it or at one that ends with it, at any store. Where one
-- store is a folder of another, those are the same bytes.
CREATE FUNCTION files_at_like_paths(wanted text) RETURNS bigint[] LANGUAGE sql STABLE AS $$
    SELECT ARRAY(
        SELECT file FROM (
            SELECT array_agg(md5(array_to_string(parts[n:], '/'))::uuid) AS keys
            FROM string_to_array(wanted, '/') parts, generate_subscripts(parts, 1) n) endings, claims_on(keys)
        WHERE file IS NOT NULL
        UNION SELECT * FROM packed_with_ending(wanted)
        UNION
        SELECT file FROM replica_notes
        WHERE path IS NOT NULL AND right(path, length(wanted) + 1) = '/' || wanted
            AND left(reverse(path), 64) COLLATE "C"
                BETWEEN left(reverse(wanted) || '/', 64) AND left(reverse(wanted) || '0', 64))
$$;

-- The transaction that wrote a row with this xmin, if it is from `since` up to `upto`. Otherwise 0.
CREATE FUNCTION recent_writer(xmin xid, since bigint, upto bigint) RETURNS bigint LANGUAGE sql STABLE
RETURN coalesce(nullif(least(since + ((xmin::text::bigint - since) & 4294967295), upto), upto), 0);

CREATE FUNCTION packed_time(timestamptz) RETURNS bytea LANGUAGE sql STABLE
RETURN int8send(coalesce((extract(epoch FROM $1) * 1000000)::bigint, 0));

CREATE FUNCTION packed_replica(bigint, integer, replica_state, timestamptz, timestamptz, timestamptz) RETURNS bytea
LANGUAGE sql STABLE
RETURN int8send($1) || int4send($2) || set_byte('\x00', 0, array_position(replica_states(), $3) - 1)
    || packed_time($4) || packed_time($5) || packed_time($6);

CREATE FUNCTION packed_lock(bigint, integer, integer, boolean) RETURNS bytea LANGUAGE sql STABLE
RETURN int8send($1) || int4send($2) || int4send($3) || boolsend($4);

-- For these files, the stores of `payers.kept_waiting` that are not `unlocked`, whether or not the file is `counted`.
CREATE FUNCTION kept_waiting(wanted bigint[]) RETURNS TABLE (file bigint, store integer, counted boolean)
LANGUAGE sql STABLE AS $$
    SELECT f.file, loose.store, counted FROM states_of(wanted) f,
        LATERAL (SELECT array_agg(store) FILTER (WHERE state = 'available') AS present,
                     array_agg(store) FILTER (WHERE keep_until IS NOT NULL AND state NOT IN ('bad', 'leftover', 'deleting')) AS fresh
                 FROM unpacked_replicas(f.replicas)) r,
        LATERAL (SELECT array_agg(store) AS locked, bool_or(account <> 0 AND store <> ALL(present)) AS waits
                 FROM unpacked_locks(f.locks)) l,
        LATERAL (SELECT store, cached_at FROM replicas_in(f.file, f.noted, f.replicas) WHERE waits AND state = 'available'
                 ORDER BY cached_at <= 'epoch' NULLS FIRST, keep_until IS NULL, store
                 OFFSET (0 > ALL(locked))::int) loose  -- With no lock at any store, the first is held anyway.
    WHERE f.locks <> '' AND loose.store <> ALL(locked || fresh)
        AND (cardinality(present) = 1 OR coalesce(cached_at = 'epoch', true))
$$;

-- One row of columns, on which both ends spend less than on a row for each file.
CREATE TYPE file_columns AS (
    ids bigint[], scopes text[], names text[], sizes bigint[], adler32s bigint[], owners integer[], states did_state[],
    replicas bytea[], locks bytea[], datasets bytea[], keepers integer[], notes replica_notes[], written_off bigint[],
    uncounted bigint[], packed bigint[]);

-- The files with a loose state come first, in order. For them one pass of each table's index is cheaper than a join, which
-- descends one of them for each file.
CREATE FUNCTION look_at(wanted bigint[]) RETURNS file_columns LANGUAGE plpgsql STABLE AS $$
DECLARE
    seen file_columns;
BEGIN
    SELECT ids, scopes, names, sizes, adler32s, owners, states, replicas, locks, datasets, keepers,
        CASE WHEN noted IS NOT NULL THEN ARRAY(SELECT n FROM replica_notes n WHERE n.file = ANY(noted)) END,
        CASE WHEN noted IS NOT NULL THEN ARRAY(SELECT file FROM write_offs WHERE file = ANY(noted)) END, uncounted
    INTO seen
    FROM (SELECT array_agg(file) AS ids, array_agg(replicas) AS replicas, array_agg(locks) AS locks,
              array_agg(datasets) AS datasets, array_agg(file) FILTER (WHERE noted) AS noted,
              array_agg(file) FILTER (WHERE NOT counted) AS uncounted
          FROM (SELECT * FROM file_states WHERE file = ANY(wanted) ORDER BY file) sorted) s,
        LATERAL (SELECT array_agg(scope) AS scopes, array_agg(name) AS names, array_agg(bytes) AS sizes,
                     array_agg(adler32) AS adler32s, array_agg(owner) AS owners, array_agg(state) AS states,
                     array_agg(keeper) AS keepers
                 FROM (SELECT * FROM dids WHERE id = ANY(s.ids) ORDER BY id) sorted) d;
    IF cardinality(seen.ids) > coalesce(cardinality(seen.names), 0) THEN
        SELECT array_agg(scope), array_agg(name), array_agg(bytes), array_agg(adler32), array_agg(owner), array_agg(state),
            array_agg(keeper)
        INTO seen.scopes, seen.names, seen.sizes, seen.adler32s, seen.owners, seen.states, seen.keepers
        FROM (SELECT * FROM dids_of(seen.ids) ORDER BY id) sorted;
    END IF;
    IF cardinality(wanted) > coalesce(cardinality(seen.ids), 0) THEN
        seen := with_packed_files(seen, CASE WHEN seen.ids IS NULL THEN wanted ELSE ARRAY(SELECT unnest(wanted) EXCEPT SELECT unnest(seen.ids)) END);
    END IF;
    RETURN CASE WHEN seen.notes IS NULL THEN seen ELSE with_packed_paths(seen) END;
END $$;

-- Waits for the holds on `awaited`, in their order, and takes those on `tried` that are free. An advisory lock, unlike
-- a row lock, writes nothing.
CREATE FUNCTION hold_and_look(awaited bigint[], tried bigint[], OUT busy bigint[], OUT found_files file_columns)
LANGUAGE plpgsql AS $$
BEGIN
    IF cardinality(awaited) > 0 THEN
        PERFORM count(pg_advisory_xact_lock(id)) FROM unnest(awaited) id;
    END IF;
    IF cardinality(tried) > 0 THEN
        busy := ARRAY(SELECT id FROM unnest(tried) id WHERE NOT pg_try_advisory_xact_lock(id));
    END IF;
    found_files := look_at(awaited || tried);
END $$;

CREATE FUNCTION bit_of(file bigint) RETURNS bit LANGUAGE sql IMMUTABLE RETURN B'1'::bit(512) >> (file & 511)::int;

-- Every file with an id in the range that has a replica at the store, and some whose last one there has just gone.
CREATE FUNCTION files_at(wanted integer, first_file bigint, last_file bigint) RETURNS SETOF bigint LANGUAGE sql STABLE AS $$
    SELECT DISTINCT file FROM (
        SELECT block * 512 + n FROM store_files, generate_series(0, 511) n
        WHERE store = wanted AND block BETWEEN first_file >> 9 AND last_file >> 9 AND get_bit(bits, n) = 1
        UNION ALL
        SELECT file FROM (SELECT unnest(stores), unnest(files) FROM store_changes WHERE wanted = ANY(stores)) c (store, file)
        WHERE store = wanted) listed (file)
    WHERE file BETWEEN first_file AND last_file
$$;

-- An id up to which the store has at least so many more files, or the greatest possible id if none was found.
CREATE FUNCTION end_of_page_at(wanted integer, after_file bigint, files integer) RETURNS bigint LANGUAGE sql STABLE
RETURN coalesce(
    (SELECT block * 512 + 511 FROM (
        SELECT block, sum(bit_count(bits)) OVER (ORDER BY block ROWS UNBOUNDED PRECEDING) AS so_far
        FROM store_files WHERE store = wanted AND block > after_file >> 9) counted
     WHERE so_far >= files ORDER BY block LIMIT 1),
    9223372036854775807);

-- What `with_held` adds to `charges_of`.
CREATE FUNCTION held_by(payer integer, in_total boolean) RETURNS TABLE (store integer, bytes bigint)
LANGUAGE sql STABLE AS $$
    SELECT NULL::int, bytes FROM counters WHERE in_total AND kind = 'charged' AND subject = payer AND part > 0
    UNION ALL SELECT part, bytes FROM counters WHERE NOT in_total AND kind IN ('held', 'fresh') AND subject = payer
$$;

CREATE VIEW totals AS
SELECT kind, subject, part, sum(files)::bigint AS files, sum(bytes)::bigint AS bytes FROM counters GROUP BY 1, 2, 3;

-- What Kestrel has added to a name in a path's last part, if anything. The same as `model.names.own_name`.
CREATE FUNCTION tag_in_path(path text) RETURNS text LANGUAGE sql IMMUTABLE
RETURN coalesce(substring(path FROM '\.[0-9a-f]{1,15}-[0-7][0-9a-f]{15}$'), (
    SELECT part[1] FROM regexp_match(split_part(path, '/', -1), '^([0-9a-f]{1,15}-[89a-f][0-9a-f]{15}-([1-9][0-9]{0,2})\.)(.*)$') part
    WHERE length(part[3]) = part[2]::int));

-- The tag of a path that has the name which Kestrel would give this file, as after a restore. Otherwise empty.
CREATE FUNCTION suffix_if_own(path text, file_name text) RETURNS text LANGUAGE sql IMMUTABLE
RETURN (SELECT CASE WHEN split_part(path, '/', -1) = replace(CASE WHEN tag LIKE '.%' THEN left(file_name, 200) || tag
        ELSE tag || left(file_name, 200) || right(substr(file_name, 201), 8) END, '/', '~') THEN tag ELSE '' END
    FROM tag_in_path(path) tag);

CREATE FUNCTION wall_now() RETURNS timestamptz LANGUAGE sql STABLE RETURN now();

CREATE FUNCTION wall_clock() RETURNS timestamptz LANGUAGE sql RETURN clock_timestamp();

-- The part of a file's packed locks that is one rule's. They are sorted by rule, so a popular file's need not be unpacked.
CREATE FUNCTION locks_of_rule(packed bytea, rule bigint) RETURNS bytea LANGUAGE plpgsql IMMUTABLE STRICT AS $$
DECLARE
    whole constant bytea := packed || '';  -- Or each look at it would fetch it again.
    wanted constant bytea := int8send(rule);
    low integer := 0;
    high integer := length(whole) / 17;
BEGIN
    WHILE low < high LOOP
        IF substr(whole, (low + high) / 2 * 17 + 1, 8) < wanted THEN
            low := (low + high) / 2 + 1;
        ELSE
            high := (low + high) / 2;
        END IF;
    END LOOP;
    WHILE substr(whole, high * 17 + 1, 8) = wanted LOOP
        high := high + 1;
    END LOOP;
    RETURN substr(whole, low * 17 + 1, (high - low) * 17);
END $$;
