-- The doors to files, whether they are loose or packed. No other statement reads `dids`, `file_states` or
-- `contents`, where it would overlook the packed ones: `tests/catalogue/test_schema.py` refuses it.
--
-- The planner inlines each, unless an argument has a subquery. They say nothing of order unless a comment does.

-- Names. Collections are never packed.

CREATE VIEW collection_dids AS SELECT * FROM dids WHERE kind::text <> 'file';

-- Nor is a name that is provisional or abandoned, or a file that has a keeper.
CREATE VIEW provisional_dids AS SELECT * FROM dids WHERE state::text = 'provisional';
CREATE VIEW kept_dids AS SELECT * FROM dids WHERE keeper IS NOT NULL;

-- Half of the names. A search reads the others by `packed_names` or `live_packed_dids`.
CREATE VIEW loose_names AS SELECT * FROM dids WHERE state IN ('provisional', 'registered');

CREATE VIEW collating AS
SELECT datlocprovider = 'c' AND datcollate IN ('C', 'POSIX') AS plain FROM pg_database WHERE datname = current_database();

CREATE FUNCTION did(wanted bigint) RETURNS SETOF dids LANGUAGE sql STABLE AS $$
    SELECT * FROM (
        SELECT * FROM dids WHERE id = wanted UNION ALL SELECT * FROM packed_did(wanted)) either
    LIMIT 1
$$;

CREATE FUNCTION dids_of(wanted bigint[]) RETURNS SETOF dids LANGUAGE sql STABLE AS $$
    SELECT * FROM dids WHERE id = ANY(wanted) UNION ALL SELECT * FROM packed_dids(wanted)
$$;

CREATE FUNCTION dids_between(first_id bigint, last_id bigint) RETURNS SETOF dids LANGUAGE sql STABLE AS $$
    SELECT * FROM dids WHERE id BETWEEN first_id AND last_id
    UNION ALL SELECT * FROM packed_dids(ARRAY(SELECT id FROM packed_ids(first_id, last_id)))
$$;

-- The DID that has the name, even if it is erased.
CREATE FUNCTION did_named(of_scope text, own_name text) RETURNS SETOF dids LANGUAGE sql STABLE AS $$
    SELECT * FROM (
        SELECT * FROM dids WHERE scope = of_scope AND name = own_name AND state <> 'abandoned'
        UNION ALL SELECT * FROM packed_named(of_scope, own_name)) either
    LIMIT 1
$$;

CREATE FUNCTION live_did(wanted bigint) RETURNS SETOF dids LANGUAGE sql STABLE AS $$
    SELECT * FROM did(wanted) WHERE state::text IN ('provisional', 'registered')
$$;

CREATE FUNCTION live_dids(wanted bigint[]) RETURNS SETOF dids LANGUAGE sql STABLE AS $$
    SELECT * FROM dids_of(wanted) WHERE state::text IN ('provisional', 'registered')
$$;

CREATE FUNCTION live_packed_dids(wanted bigint[]) RETURNS SETOF dids LANGUAGE sql STABLE AS $$
    SELECT * FROM packed_dids(wanted) WHERE state::text = 'registered'
$$;

CREATE FUNCTION live_named(of_scope text, own_name text) RETURNS SETOF dids LANGUAGE sql STABLE AS $$
    SELECT * FROM did_named(of_scope, own_name) WHERE state::text <> 'erased'
$$;

CREATE FUNCTION ids_with_guid(wanted uuid) RETURNS TABLE (id bigint) LANGUAGE sql STABLE AS $$
    SELECT id FROM dids WHERE guid = wanted
    UNION ALL SELECT id FROM unnest(packed_with_guid(wanted)) p (id) WHERE NOT EXISTS (SELECT FROM dids WHERE id = p.id OFFSET 0)
$$;

-- The first so many ids in the range but the abandoned, in order.
CREATE FUNCTION page_of_ids(first_id bigint, last_id bigint, most bigint) RETURNS TABLE (id bigint) LANGUAGE sql STABLE AS $$
    (SELECT id FROM dids WHERE id BETWEEN first_id AND last_id AND state::text <> 'abandoned' ORDER BY id LIMIT most)
    UNION (SELECT id FROM packed_ids(first_id, last_id) LIMIT most)
    ORDER BY id LIMIT most
$$;

-- The last so many of all, from the greatest down.
CREATE FUNCTION last_ids(first_id bigint, last_id bigint, most bigint) RETURNS TABLE (id bigint) LANGUAGE sql STABLE AS $$
    (SELECT id FROM dids WHERE id BETWEEN first_id AND last_id ORDER BY id DESC LIMIT most)
    UNION (SELECT id FROM packed_ids_down(first_id, last_id) LIMIT most)
    ORDER BY id DESC LIMIT most
$$;

CREATE FUNCTION erased_between(first_id bigint, last_id bigint) RETURNS TABLE (id bigint) LANGUAGE sql STABLE AS $$
    SELECT id FROM dids WHERE id BETWEEN first_id AND last_id AND state::text = 'erased'
    UNION ALL SELECT * FROM listed_files('owned', 0, first_id, last_id)
$$;

-- For what must read every name anyway.
CREATE VIEW all_erased AS
SELECT id FROM dids WHERE state::text = 'erased' UNION ALL SELECT unnest(files) FROM file_runs WHERE list = 'owned' AND subject = 0;

-- A DID that is or was registered, after which none in the range is.
CREATE FUNCTION last_registered(first_id bigint, last_id bigint) RETURNS TABLE (id bigint) LANGUAGE sql STABLE AS $$
    (SELECT id FROM dids WHERE id BETWEEN first_id AND last_id AND state::text = 'registered' ORDER BY id DESC LIMIT 1)
    UNION ALL (SELECT id FROM packed_ids_down(first_id, last_id) LIMIT 1)
    ORDER BY id DESC LIMIT 1
$$;

-- The next so many live DIDs that were made after the moment, in order.
CREATE FUNCTION page_of_births(after_id bigint, since timestamptz, most bigint) RETURNS TABLE (id bigint) LANGUAGE sql STABLE AS $$
    (SELECT id FROM dids WHERE id > after_id AND created_at > since AND state::text IN ('provisional', 'registered')
     ORDER BY id LIMIT most)
    UNION (SELECT p.id FROM (
            SELECT block FROM pack_places b WHERE block >= after_id >> 7
                AND EXISTS (SELECT FROM packs WHERE pack = ANY(b.packs) AND since < ANY(births) OFFSET 0) ORDER BY block OFFSET 0) young,
        packed_ids(greatest(after_id + 1, block << 7), block << 7 | 127) p, live_did(p.id) WHERE created_at > since LIMIT most)
    ORDER BY id LIMIT most
$$;

-- For searches: the live packed names after one, from about `low` to about `high`. They are quickest by `last_name` and `name`.
-- Only in the C locale do the names that begin alike lie together.
CREATE FUNCTION packed_names(of_scope text, after_name text, low text, high text)
RETURNS TABLE (last_name text, id bigint, created_at timestamptz, bytes bigint, adler32 bigint, owner integer, kind did_kind,
    state did_state, guid uuid, md5 bytea, scope text, name text) LANGUAGE sql STABLE AS $$
    SELECT last_name, d.id, created_at, bytes, adler32, owner, kind, state, guid, md5, d.scope, name
    FROM packs p, dids_in(pack, ids) d
    WHERE p.scope = of_scope AND last_name > after_name AND last_name >= (SELECT CASE WHEN plain THEN low ELSE '' END FROM collating)
        AND last_name <= coalesce(
            (SELECT last_name FROM packs WHERE scope = of_scope AND last_name >= high AND (TABLE collating)
             ORDER BY scope, last_name LIMIT 1),
            (SELECT last_name FROM packs WHERE scope = of_scope ORDER BY scope DESC, last_name DESC LIMIT 1))
        AND name > after_name AND state = 'registered' AND NOT EXISTS (SELECT FROM dids WHERE id = d.id OFFSET 0)
$$;

-- The scope's next so many names but the abandoned, in order.
CREATE FUNCTION page_of_names(of_scope text, after_name text, most bigint) RETURNS TABLE (id bigint, name text, kind did_kind)
LANGUAGE sql STABLE AS $$
    (SELECT id, name, kind FROM dids WHERE scope = of_scope AND name > after_name AND state <> 'abandoned'
     ORDER BY scope, name LIMIT most)
    UNION (SELECT *, 'file'::did_kind FROM (
        SELECT unnest(ids) AS id, unnest(names) AS name FROM (
            SELECT ids, names FROM packs WHERE scope = of_scope AND last_name > after_name ORDER BY scope, last_name OFFSET 0) p) slots
        WHERE name > after_name LIMIT most)
    ORDER BY name LIMIT most
$$;

-- An account's registered files.
CREATE FUNCTION owned_files(account integer) RETURNS TABLE (id bigint) LANGUAGE sql STABLE AS $$
    SELECT id FROM dids WHERE owner = account AND kind = 'file' AND state = 'registered'
    UNION ALL SELECT unnest(files) FROM file_runs WHERE list = 'owned' AND subject = account
$$;

-- The next so many of them, in order.
CREATE FUNCTION page_of_owned(account integer, after_id bigint, most bigint) RETURNS TABLE (id bigint) LANGUAGE sql STABLE AS $$
    (SELECT id FROM dids WHERE (owner, id) > (account, after_id) AND owner <= account AND kind = 'file' AND state = 'registered'
     ORDER BY owner, id LIMIT most)
    UNION ALL (SELECT * FROM listed_files('owned', account, after_id + 1, 9223372036854775807) LIMIT most)
    ORDER BY id LIMIT most
$$;

-- Everybody's, but no more than so many.
CREATE FUNCTION count_of_files(most bigint) RETURNS bigint LANGUAGE sql STABLE AS $$
    SELECT count(*) FROM (
        (SELECT id FROM dids WHERE kind = 'file' AND state = 'registered' ORDER BY owner, id LIMIT most)
        UNION ALL SELECT unnest(files) FROM file_runs WHERE list = 'owned' AND subject > 0 LIMIT most) some_
$$;

-- About how many files are packed, by the statistics.
CREATE FUNCTION packed_estimate() RETURNS bigint LANGUAGE sql STABLE AS $$
    SELECT greatest(reltuples, 0)::bigint * 25 FROM pg_class WHERE oid = 'packs'::regclass
$$;

CREATE FUNCTION has_packs() RETURNS boolean LANGUAGE sql STABLE RETURN EXISTS (SELECT FROM pack_places);

CREATE FUNCTION has_dids() RETURNS boolean LANGUAGE sql STABLE AS $$
    SELECT EXISTS (SELECT FROM dids) OR has_packs()
$$;

-- The transaction that last wrote the DID's row, as `recent_writer` tells it. The packer waits until nobody asks.
CREATE FUNCTION did_writer(wanted bigint, since bigint, upto bigint) RETURNS bigint LANGUAGE sql STABLE AS $$
    SELECT coalesce((SELECT recent_writer(xmin, since, upto) FROM dids WHERE id = wanted), 0)
$$;

-- States, replicas and locks.

CREATE FUNCTION state_of(wanted bigint) RETURNS SETOF file_states LANGUAGE sql STABLE AS $$
    SELECT * FROM (
        SELECT * FROM file_states WHERE file = wanted
        UNION ALL SELECT * FROM packed_state(wanted)) either
    LIMIT 1
$$;

CREATE FUNCTION states_of(wanted bigint[]) RETURNS SETOF file_states LANGUAGE sql STABLE AS $$
    SELECT * FROM file_states WHERE file = ANY(wanted)
    UNION ALL SELECT * FROM packed_states(wanted)
$$;

CREATE FUNCTION states_between(first_file bigint, last_file bigint) RETURNS SETOF file_states LANGUAGE sql STABLE AS $$
    SELECT * FROM file_states WHERE file BETWEEN first_file AND last_file
    UNION ALL SELECT * FROM packed_states(ARRAY(SELECT id FROM packed_ids(first_file, last_file)))
$$;

-- The next so many files, in order.
CREATE FUNCTION page_of_files(after_file bigint, most bigint) RETURNS TABLE (file bigint) LANGUAGE sql STABLE AS $$
    (SELECT file FROM file_states WHERE file > after_file ORDER BY file LIMIT most)
    UNION (SELECT id FROM packed_ids(after_file + 1, 9223372036854775807) LIMIT most)
    ORDER BY file LIMIT most
$$;

-- Whether the file is live, and has a replica that is on its way in or was verified after the moment.
CREATE FUNCTION arrival(file bigint, replicas bytea, since timestamptz) RETURNS TABLE (arrived boolean) LANGUAGE sql STABLE AS $$
    SELECT true FROM (
        SELECT file AS id FROM unpacked_replicas(replicas)
        WHERE state = 'available' AND verified_at > since OR state IN ('archiving', 'uploading') LIMIT 1) one, live_did(one.id)
$$;

-- The first so many such files, in order.
CREATE FUNCTION page_of_arrivals(first_file bigint, since timestamptz, most bigint) RETURNS TABLE (file bigint)
LANGUAGE sql STABLE AS $$
    (SELECT file FROM file_states, arrival(file, replicas, since) WHERE file >= first_file ORDER BY file LIMIT most)
    UNION (SELECT id FROM packed_ids(first_file, 9223372036854775807), state_of(id), arrival(id, replicas, since) LIMIT most)
    ORDER BY file LIMIT most
$$;

-- Or NULL, if there is none.
CREATE FUNCTION last_file() RETURNS bigint LANGUAGE sql STABLE AS $$
    SELECT greatest((SELECT max(file) FROM file_states), (
        SELECT id FROM packed_ids_down(0, 9223372036854775807) LIMIT 1))
$$;

-- The next so many files that are in several datasets, in order, among which may be some that no longer are.
CREATE FUNCTION page_of_shared(after_file bigint, most bigint) RETURNS TABLE (file bigint) LANGUAGE sql STABLE AS $$
    (SELECT file FROM file_states WHERE length(datasets) > 8 AND file > after_file ORDER BY file LIMIT most)
    UNION (SELECT * FROM listed_files('shared', 0, after_file + 1, 9223372036854775807) LIMIT most)
    ORDER BY file LIMIT most
$$;

-- From three columns of a state. A packed path is found more quickly with the file's name.
CREATE FUNCTION replicas_in(of_file bigint, noted boolean, replicas bytea, scope text = NULL, name text = NULL)
RETURNS TABLE (file bigint, incarnation bigint, store integer, state replica_state, verified_at timestamptz,
    read_at timestamptz, keep_until timestamptz, cached_at timestamptz, path text, packed bytea) LANGUAGE sql STABLE AS $$
    SELECT of_file, r.*,
        CASE WHEN noted THEN (SELECT cached_at FROM replica_notes n WHERE (n.file, n.incarnation) = (of_file, r.incarnation)) END,
        CASE WHEN noted THEN coalesce((SELECT path FROM replica_notes n WHERE (n.file, n.incarnation) = (of_file, r.incarnation)),
            (SELECT path FROM packed_paths(of_file, scope, name) p WHERE p.incarnation = r.incarnation)) END,
        replicas
    FROM unpacked_replicas(replicas) r
$$;

-- These five read every pack. They are for questions in SQL, and for what must read every file anyway.
-- Once packing has emptied a loose table, a join would compare each packed file with all its new rows.

CREATE VIEW all_dids AS
SELECT * FROM dids
UNION ALL SELECT d.* FROM packs, dids_in(pack, ids) d WHERE NOT EXISTS (SELECT FROM dids WHERE id = d.id OFFSET 0);

CREATE VIEW all_states AS
SELECT * FROM file_states
UNION ALL SELECT f.* FROM packs, states_in(pack, ids) f WHERE NOT EXISTS (SELECT FROM file_states WHERE file = f.file OFFSET 0);

CREATE VIEW names AS
SELECT id, created_at, bytes, adler32, owner, kind, state, guid, md5, scope, name
FROM all_dids WHERE state IN ('provisional', 'registered');

CREATE VIEW replicas AS SELECT r.* FROM all_states f, replicas_in(f.file, f.noted, f.replicas) r;

CREATE VIEW locks AS SELECT file, l.* FROM all_states f, unpacked_locks(f.locks) l;

CREATE FUNCTION replicas_of(wanted bigint) RETURNS SETOF replicas LANGUAGE sql STABLE AS $$
    SELECT r.* FROM state_of(wanted) f, replicas_in(f.file, f.noted, f.replicas) r
$$;

CREATE FUNCTION replicas_of_all(wanted bigint[]) RETURNS SETOF replicas LANGUAGE sql STABLE AS $$
    SELECT r.* FROM states_of(wanted) f, replicas_in(f.file, f.noted, f.replicas) r
$$;

CREATE FUNCTION replicas_between(first_file bigint, last_file bigint) RETURNS SETOF replicas LANGUAGE sql STABLE AS $$
    SELECT r.* FROM states_between(first_file, last_file) f, replicas_in(f.file, f.noted, f.replicas) r
$$;

-- With their files' names. Most files that have no replica at the store are passed over without being unpacked.
-- Only a full join can be hashed under pinned plans.
CREATE FUNCTION listed_at(wanted integer, first_file bigint, last_file bigint) RETURNS TABLE (file bigint, incarnation bigint,
    state replica_state, verified_at timestamptz, path text, scope text, name text, bytes bigint, adler32 bigint)
LANGUAGE sql STABLE AS $$
    SELECT r.file, incarnation, r.state, verified_at, path, scope, name, bytes, adler32
    FROM (SELECT ARRAY(SELECT * FROM files_at(wanted, first_file, last_file)) AS files OFFSET 0) there,
        LATERAL (SELECT * FROM states_of(files) FULL JOIN dids_of(files) ON file = id OFFSET 0) f,
        replicas_in(f.file, noted, replicas, scope, name) r
    WHERE store = wanted
$$;

CREATE FUNCTION locks_of(wanted bigint) RETURNS SETOF locks LANGUAGE sql STABLE AS $$
    SELECT file, l.* FROM state_of(wanted) f, unpacked_locks(f.locks) l
$$;

CREATE FUNCTION locks_of_all(wanted bigint[]) RETURNS SETOF locks LANGUAGE sql STABLE AS $$
    SELECT file, l.* FROM states_of(wanted) f, unpacked_locks(f.locks) l
$$;

-- What a look-up needs beside a state. `paths` are those that Kestrel did not choose, and `hidden` are kept from readers for now.
-- It is quicker with the file's name.
CREATE FUNCTION listing_of(of_file bigint, noted boolean, scope text = NULL, name text = NULL)
RETURNS TABLE (paths jsonb, hidden bigint[]) LANGUAGE sql STABLE AS $$
    SELECT CASE WHEN noted THEN (SELECT jsonb_agg(jsonb_build_array(incarnation, path)) FROM (
            SELECT incarnation, path FROM packed_paths(of_file, scope, name)
            UNION ALL SELECT incarnation, path FROM replica_notes WHERE file = of_file) either) END,
        -- The least file is asked for once, and spares most probes.
        CASE WHEN of_file >= (SELECT min(file) FROM outages)
            THEN ARRAY(SELECT incarnation FROM outages WHERE file = of_file AND until > catalogue_now()) END
$$;

-- `live_named` with `state_of`, in fewer steps.
CREATE FUNCTION looked_up(of_scope text, own_name text) RETURNS TABLE (kind did_kind, id bigint, bytes bigint, adler32 bigint,
    md5 bytea, guid uuid, noted boolean, replicas bytea, datasets bytea) LANGUAGE sql STABLE AS $$
    SELECT kind, id, bytes, adler32, md5, guid, noted, replicas, datasets FROM (
        SELECT * FROM (
            SELECT kind, id, bytes, adler32, md5, guid, state, NULL::integer AS pack, NULL::integer AS slot
            FROM dids WHERE scope = of_scope AND name = own_name AND state <> 'abandoned'
            UNION ALL SELECT 'file', ids[n], sizes[n], adler32s[n] + 2147483648, uuid_send(md5s[n]), guids[n],
                packed_did_state(erased[n]), pack, n FROM (
                SELECT *, array_position(names, own_name) AS n FROM packs
                WHERE scope = of_scope AND last_name >= own_name ORDER BY scope, last_name LIMIT 1) p
            WHERE n IS NOT NULL) either
        LIMIT 1) d
    LEFT JOIN LATERAL (
        SELECT noted, replicas, datasets FROM file_states WHERE file = d.id
        UNION ALL SELECT noted[slot], replicas[slot], datasets[slot] FROM pack_states WHERE pack = d.pack
        LIMIT 1) f ON true
    WHERE state <> 'erased'
$$;

-- Membership.

CREATE FUNCTION datasets_in(datasets bytea) RETURNS TABLE (dataset bigint) LANGUAGE sql STABLE AS $$
    SELECT bits::bigint FROM records(datasets, 8) bits
$$;

CREATE FUNCTION datasets_of(wanted bigint) RETURNS TABLE (dataset bigint) LANGUAGE sql STABLE AS $$
    SELECT dataset FROM state_of(wanted), datasets_in(datasets)
$$;

CREATE FUNCTION datasets_of_all(wanted bigint[]) RETURNS TABLE (file bigint, dataset bigint) LANGUAGE sql STABLE AS $$
    SELECT file, dataset FROM states_of(wanted), datasets_in(datasets)
$$;

-- A row, if the file is in the dataset.
CREATE FUNCTION membership(of_file bigint, of_dataset bigint) RETURNS TABLE (joined_at timestamptz) LANGUAGE sql STABLE AS $$
    SELECT joined_at FROM contents WHERE file = of_file AND dataset = of_dataset
    UNION ALL SELECT joined[array_position(files, of_file)] FROM run_for('members', of_dataset, of_file) WHERE of_file = ANY(files)
$$;

CREATE FUNCTION members(of_dataset bigint) RETURNS TABLE (file bigint) LANGUAGE sql STABLE AS $$
    SELECT file FROM contents WHERE dataset = of_dataset
    UNION ALL SELECT unnest(files) FROM file_runs WHERE list = 'members' AND subject = of_dataset
$$;

CREATE FUNCTION members_between(of_dataset bigint, first_file bigint, last_file bigint) RETURNS TABLE (file bigint)
LANGUAGE sql STABLE AS $$
    SELECT file FROM contents WHERE dataset = of_dataset AND file BETWEEN first_file AND last_file
    UNION ALL SELECT * FROM listed_files('members', of_dataset, first_file, last_file)
$$;

-- The first so many of them, in order.
CREATE FUNCTION page_of_members(of_dataset bigint, first_file bigint, most bigint, last_file bigint = 9223372036854775807)
RETURNS TABLE (file bigint) LANGUAGE sql STABLE AS $$
    (SELECT file FROM contents WHERE (dataset, file) >= (of_dataset, first_file) AND dataset = of_dataset AND file <= last_file
     ORDER BY file LIMIT most)
    UNION ALL (SELECT * FROM listed_files('members', of_dataset, first_file, last_file) LIMIT most)
    ORDER BY file LIMIT most
$$;

-- The last so many before a file.
CREATE FUNCTION members_before(of_dataset bigint, before_file bigint, most bigint) RETURNS TABLE (file bigint)
LANGUAGE sql STABLE AS $$
    (SELECT file FROM contents WHERE dataset = of_dataset AND file < before_file ORDER BY dataset DESC, file DESC LIMIT most)
    UNION ALL (SELECT file FROM (
        SELECT files FROM file_runs WHERE list = 'members' AND subject = of_dataset
            AND up_to <= coalesce((SELECT up_to FROM run_for('members', of_dataset, before_file)), before_file)
        ORDER BY up_to DESC OFFSET 0) runs,
        LATERAL (SELECT file FROM unnest(files) file WHERE file < before_file ORDER BY file DESC) earlier LIMIT most)
    ORDER BY file DESC LIMIT most
$$;

-- The next so many memberships of live names, of which one was made after the moment, in order.
CREATE FUNCTION page_of_contents(after_dataset bigint, after_file bigint, since timestamptz, most bigint)
RETURNS TABLE (dataset bigint, file bigint) LANGUAGE sql STABLE AS $$
    WITH loose AS MATERIALIZED (
        SELECT dataset, file FROM contents, live_did(dataset) d, live_did(file) f
        WHERE (dataset, file) > (after_dataset, after_file) AND greatest(d.created_at, f.created_at) > since
        ORDER BY dataset, file LIMIT most),
    -- Few packed files are new, so without an end each page would go through them all.
    edge AS (
        SELECT coalesce(max(dataset), 9223372036854775807) AS last_dataset, coalesce(max(file), 0) AS last_file
        FROM (SELECT * FROM loose ORDER BY dataset, file OFFSET greatest(most - 1, 0)) last_of_all)
    TABLE loose
    UNION ALL (SELECT subject, file FROM edge, LATERAL (
        SELECT * FROM (
            SELECT subject, unnest(files) AS file FROM (
                SELECT subject, files FROM file_runs WHERE list = 'members' AND (subject, up_to) > (after_dataset, after_file)
                    AND (subject, up_to) <= (
                        last_dataset, coalesce((SELECT up_to FROM run_for('members', last_dataset, last_file)), last_file))
                ORDER BY subject, up_to OFFSET 0) runs) whole
        WHERE (subject, file) < (last_dataset, last_file) OFFSET 0) listed, live_did(subject) d, live_did(file) f
        WHERE (subject, file) > (after_dataset, after_file) AND greatest(d.created_at, f.created_at) > since LIMIT most)
    ORDER BY dataset, file LIMIT most
$$;

-- For `kestrel check`: the memberships that `members` would list. A packed one is sought where the file's state says.
CREATE FUNCTION contents_between(first_file bigint, last_file bigint) RETURNS TABLE (file bigint, dataset bigint)
LANGUAGE sql STABLE AS $$
    SELECT file, dataset FROM contents WHERE file BETWEEN first_file AND last_file
    UNION ALL SELECT file, dataset FROM (SELECT array_agg(id) AS ids FROM packed_ids(first_file, last_file)) packed,
        datasets_of_all(ids), LATERAL (SELECT FROM run_for('members', dataset, file) WHERE file = ANY(files)) listed
$$;

-- For `kestrel check`: packed files that some way to them misses, and runs that list what they should not.
CREATE FUNCTION faults_of_packs(first_file bigint, last_file bigint) RETURNS TABLE (file bigint, way text) LANGUAGE sql STABLE AS $$
    SELECT p.id, way FROM packed_ids(first_file, last_file) p LEFT JOIN did(p.id) d ON true,
        unnest(ARRAY[
            CASE WHEN p.id IS DISTINCT FROM (SELECT id FROM pack_for(d.scope, d.name)) THEN 'name' END,
            CASE WHEN EXISTS (SELECT FROM dids WHERE id = p.id OFFSET 0)
                = EXISTS (SELECT FROM run_for('owned', listed_under(d.state, d.owner), p.id) WHERE p.id = ANY(files)) THEN 'owner' END]) way
    WHERE way IS NOT NULL
    UNION ALL SELECT unnest(ARRAY(
        SELECT unnest(files) EXCEPT SELECT file FROM datasets_of_all(files) WHERE list = 'members' AND dataset = subject
        EXCEPT SELECT id FROM dids_of(files) WHERE list = 'owned' AND listed_under(state, owner) = subject)), list::text
    FROM file_runs WHERE up_to + 0 BETWEEN first_file AND last_file AND list <> 'shared'
$$;

-- For what must read every membership anyway.
CREATE VIEW all_contents AS
SELECT * FROM contents UNION ALL SELECT unnest(files), subject, unnest(joined) FROM file_runs WHERE list = 'members';

-- Like `did_writer`, for those memberships of the files that have such a writer.
CREATE FUNCTION membership_writers(wanted bigint[], since bigint, upto bigint)
RETURNS TABLE (file bigint, dataset bigint, writer bigint) LANGUAGE sql STABLE AS $$
    SELECT * FROM (SELECT file, dataset, recent_writer(xmin, since, upto) AS writer FROM contents WHERE file = ANY(wanted) OFFSET 0) c
    WHERE writer > 0
$$;
