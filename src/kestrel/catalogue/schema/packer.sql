-- What moves files between the loose tables and the packs. Gate 64 is the packer's: it takes it alone, and whoever else
-- changes a run shares it. The packer waits for nothing once it has the gate.

-- Takes files out of their runs, and returns those that were there.
CREATE FUNCTION leave_runs(of_list file_list, subjects bigint[], leavers bigint[])
RETURNS TABLE (subject bigint, file bigint, joined_at timestamptz) LANGUAGE plpgsql AS $$
#variable_conflict use_column
DECLARE
    run record;
    was file_runs;
BEGIN
    PERFORM pg_advisory_xact_lock_shared(64, 0);
    FOR run IN
        SELECT r.subject, r.up_to, array_agg(l.file) AS going
        FROM unnest(subjects, leavers) l (subject, file), run_for(of_list, l.subject, l.file) r GROUP BY 1, 2 ORDER BY 1, 2
    LOOP
        SELECT * INTO was FROM file_runs WHERE (list, subject, up_to) = (of_list, run.subject, run.up_to) FOR UPDATE;
        RETURN QUERY SELECT run.subject, f, at FROM unnest(was.files, was.joined) one (f, at) WHERE f = ANY(run.going);
        IF was.files <@ run.going THEN
            DELETE FROM file_runs WHERE (list, subject, up_to) = (of_list, run.subject, run.up_to);
        ELSE
            UPDATE file_runs SET (files, joined) = (
                SELECT array_agg(f ORDER BY f), array_agg(at ORDER BY f) FROM unnest(files, joined) one (f, at) WHERE f <> ALL(run.going))
            WHERE (list, subject, up_to) = (of_list, run.subject, run.up_to);
        END IF;
    END LOOP;
END $$;

-- The caller holds the files.
CREATE FUNCTION end_memberships(of_files bigint[], of_datasets bigint[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    packed record;
BEGIN
    WITH loose AS (
        DELETE FROM contents c USING unnest(of_files, of_datasets) old (file, dataset)
        WHERE (c.file, c.dataset) = (old.file, old.dataset) RETURNING c.file, c.dataset)
    SELECT array_agg(file) AS files, array_agg(dataset) AS datasets INTO packed
    FROM (SELECT * FROM unnest(of_files, of_datasets) EXCEPT TABLE loose) rest (file, dataset);
    IF packed.files IS NOT NULL THEN
        INSERT INTO former_parents (child, parent, joined_at)
        SELECT file, subject, joined_at FROM leave_runs('members', packed.datasets, packed.files);
    END IF;
END $$;

-- Gives the files rows in `dids` and `file_states` that an UPDATE can change, and holds them so that they stay.
CREATE FUNCTION loosen(wanted bigint[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    thawed record;
BEGIN
    PERFORM count(pg_advisory_xact_lock(id)) FROM (SELECT id FROM unnest(wanted) id ORDER BY id) sorted;
    WITH named AS (
        INSERT INTO dids SELECT d.* FROM packs_of(wanted), dids_in(pack, files) d
        WHERE NOT EXISTS (SELECT FROM dids WHERE id = d.id OFFSET 0) RETURNING id, owner, state),
    stated AS (
        INSERT INTO file_states SELECT f.* FROM packs_of(wanted), states_in(pack, files) f
        WHERE NOT EXISTS (SELECT FROM file_states WHERE file = f.file OFFSET 0))
    SELECT array_agg(listed_under(state, owner)) AS owners, array_agg(id) AS ids INTO thawed FROM named;
    IF thawed.ids IS NOT NULL THEN
        PERFORM FROM leave_runs('owned', thawed.owners, thawed.ids);
    END IF;
END $$;

CREATE FUNCTION give_files(wanted bigint[], heir integer, serial bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM loosen(wanted);
    UPDATE dids SET owner = heir, inherited = serial WHERE id = ANY(wanted);
END $$;

-- To those of the DIDs that are files and have none.
CREATE FUNCTION give_guids(wanted bigint[], guids uuid[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM loosen(ARRAY(SELECT id FROM dids_of(wanted) WHERE kind = 'file' AND guid IS NULL));
    UPDATE dids d SET guid = new.guid FROM unnest(wanted, guids) new (id, guid)
    WHERE d.id = new.id AND d.kind = 'file' AND d.guid IS NULL;
END $$;

-- Each file joins the run that would have it, or else its list's last. A run that grows too long is cut evenly.
CREATE FUNCTION join_runs(of_list file_list, subjects bigint[], joiners bigint[], times timestamptz[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    longest constant integer := 500;
    run record;
    was file_runs;
BEGIN
    FOR run IN
        SELECT subject, array_agg(file) AS files, array_agg(at) AS joined, coalesce(
            (SELECT up_to FROM run_for(of_list, j.subject, j.file)),
            (SELECT up_to FROM file_runs WHERE list = of_list AND subject = j.subject ORDER BY up_to DESC LIMIT 1)) AS up_to
        FROM unnest(subjects, joiners, times) j (subject, file, at) GROUP BY 1, 4
    LOOP
        DELETE FROM file_runs WHERE (list, subject, up_to) = (of_list, run.subject, run.up_to) RETURNING * INTO was;
        INSERT INTO file_runs
        SELECT run.subject, max(file), of_list, array_agg(file ORDER BY file), array_agg(at ORDER BY file) FROM (
            SELECT *, (row_number() OVER (ORDER BY file) - 1) * ((count(*) OVER () - 1) / longest + 1) / count(*) OVER () AS piece
            FROM (SELECT DISTINCT * FROM unnest(was.files || run.files, was.joined || run.joined) one (file, at)) whole) cut
        GROUP BY piece;
    END LOOP;
END $$;

-- Writes a pack anew with these files in it, whether or not it had them. One that grows too large is cut evenly, and a
-- NULL is a scope's first. Returns the files that are now in another pack than before.
CREATE FUNCTION write_pack(target integer, named dids[], stated file_states[]) RETURNS TABLE (id bigint, pack integer)
LANGUAGE plpgsql AS $$
#variable_conflict use_column
DECLARE
    largest constant integer := 32;
    had constant bigint[] := coalesce((SELECT ids FROM packs WHERE pack = target), '{}');
BEGIN
    RETURN QUERY
    WITH whole AS (
        -- Only a full join can be hashed or merged under pinned plans.
        SELECT * FROM (
            SELECT DISTINCT ON (id) * FROM (SELECT *, 0 AS age FROM unnest(named) UNION ALL SELECT *, 1 FROM dids_in(target, had)) d
            ORDER BY id, age) d
        FULL JOIN (
            SELECT DISTINCT ON (file) * FROM (SELECT *, 0 AS era FROM unnest(stated) UNION ALL SELECT *, 1 FROM states_in(target, had)) f
            ORDER BY file, era) f ON file = id),
    pieces AS MATERIALIZED (
        SELECT CASE WHEN piece = 0 AND target IS NOT NULL THEN target ELSE nextval('packs_pack_seq')::int END AS pack,
            min(scope) AS scope, max(name) AS last_name, array_agg(id ORDER BY name) AS ids, array_agg(name ORDER BY name) AS names,
            array_agg(created_at ORDER BY name) AS births, array_agg(bytes ORDER BY name) AS sizes,
            array_agg((adler32 - 2147483648)::int ORDER BY name) AS adler32s, array_agg(owner ORDER BY name) AS owners,
            array_agg(guid ORDER BY name) AS guids, array_agg(encode(md5, 'hex')::uuid ORDER BY name) AS md5s,
            CASE WHEN count(inherited) > 0 THEN array_agg(inherited ORDER BY name) END AS heirships, array_agg(noted ORDER BY name) AS noted,
            array_agg(replicas ORDER BY name) AS replicas, array_agg(locks ORDER BY name) AS locks,
            array_agg(datasets ORDER BY name) AS datasets,
            CASE WHEN bool_or(state = 'erased') THEN array_agg(state = 'erased' ORDER BY name) END AS erased
        FROM (SELECT *, (row_number() OVER (ORDER BY name) - 1) * ((count(*) OVER () - 1) / largest + 1) / count(*) OVER () AS piece
              FROM whole) cut
        GROUP BY piece),
    names_written AS (
        INSERT INTO packs SELECT pack, scope, last_name, ids, names, births, sizes, adler32s, owners, guids, md5s, heirships, erased
        FROM pieces WHERE named <> '{}'
        ON CONFLICT (pack) DO UPDATE SET (last_name, ids, names, births, sizes, adler32s, owners, guids, md5s, heirships, erased) = (
            excluded.last_name, excluded.ids, excluded.names, excluded.births, excluded.sizes, excluded.adler32s,
            excluded.owners, excluded.guids, excluded.md5s, excluded.heirships, excluded.erased)),
    states_written AS (
        INSERT INTO pack_states SELECT pack, noted, replicas, locks, datasets FROM pieces
        ON CONFLICT (pack) DO UPDATE
        SET (noted, replicas, locks, datasets) = (excluded.noted, excluded.replicas, excluded.locks, excluded.datasets))
    SELECT id, pack FROM pieces, unnest(ids) id WHERE pack IS DISTINCT FROM target OR id <> ALL(had);
END $$;

CREATE FUNCTION place_files(ids bigint[], new_packs integer[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    new record;
    places integer[];
BEGIN
    FOR new IN
        SELECT id >> 7 AS block, array_agg((id & 127)::int + 1) AS slots, array_agg(pack) AS packs
        FROM unnest(ids, new_packs) placed (id, pack) GROUP BY 1
    LOOP
        places := coalesce((SELECT packs FROM pack_places WHERE block = new.block), array_fill(0, '{128}'));
        FOR n IN 1..cardinality(new.slots) LOOP
            places[new.slots[n]] := new.packs[n];
        END LOOP;
        INSERT INTO pack_places VALUES (new.block, places) ON CONFLICT (block) DO UPDATE SET packs = excluded.packs;
    END LOOP;
END $$;

-- Of the next so many loose files, those that have not changed since `idle_since` and wait for nothing, and the erased
-- that have no replica left. Files of one dataset come together. `last_seen` is NULL at the end.
CREATE FUNCTION idle_files(after_file bigint, most integer, idle_since timestamptz, OUT last_seen bigint, OUT idle bigint[])
LANGUAGE sql STABLE AS $$
    SELECT max(file), coalesce(array_agg(file ORDER BY datasets, file) FILTER (WHERE CASE WHEN replicas = '' THEN
        locks = '' AND (SELECT state = 'erased' AND created_at <= idle_since FROM did(file)) ELSE (
        SELECT bool_and(state = 'available' AND coalesce(greatest(verified_at, read_at), '-infinity') <= idle_since)
            AND array_agg(store) @> ARRAY(SELECT store FROM unpacked_locks(locks))
        FROM unpacked_replicas(replicas)) END), '{}')
    FROM (SELECT * FROM file_states WHERE file > after_file ORDER BY file LIMIT most) page
$$;

-- Packs what is loose of these files, and returns how many. It passes over those that are held, and all if the gate is taken.
-- No answer changes, whatever the files are doing.
CREATE FUNCTION pack_files(wanted bigint[], idle_since timestamptz) RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
    taken bigint[];
    named dids[];
    stated file_states[];
    joins record;
    moved record;
BEGIN
    IF NOT pg_try_advisory_xact_lock(64, 0) THEN
        RETURN 0;
    END IF;
    taken := ARRAY(SELECT id FROM unnest(wanted) id WHERE pg_try_advisory_xact_lock(id));
    -- A popular file's locks would slow every reader of its neighbours. A rule's reservation asks which rows were written
    -- after it was counted, and only loose ones can tell.
    WITH fit AS MATERIALIZED (
        SELECT file, file || ARRAY(SELECT dataset FROM datasets_in(datasets)) AS near FROM file_states f
        WHERE file = ANY(taken) AND length(replicas) + length(locks) + length(datasets) <= 1000
            -- A packed file is `counted`. One of 0.5 becomes so only by a change, which most never have.
            AND (counted OR NOT EXISTS (SELECT FROM kept_waiting(ARRAY[f.file]) OFFSET 0))
            AND NOT EXISTS (SELECT FROM dids WHERE id = f.file
                            AND (state NOT IN ('registered', 'erased') OR keeper IS NOT NULL OR created_at > idle_since
                                 OR length(md5) <> 16 OR adler32 >> 32 <> 0) OFFSET 0)
            AND NOT EXISTS (SELECT FROM contents WHERE file = f.file AND joined_at > idle_since OFFSET 0)),
    reserved AS MATERIALIZED (
        SELECT ARRAY(
            SELECT did FROM above(ARRAY(SELECT DISTINCT unnest(near) FROM fit WHERE EXISTS (SELECT FROM reservations))) up
            WHERE EXISTS (SELECT FROM rules r WHERE r.did = up.ancestor AND NOT ended
                          AND EXISTS (SELECT FROM reservations WHERE rule = r.id AND counted IS NOT NULL OFFSET 0) OFFSET 0)) AS dids)
    SELECT array_agg(file) INTO taken FROM fit, reserved WHERE NOT near && reserved.dids;
    IF taken IS NULL THEN
        RETURN 0;
    END IF;

    PERFORM set_config('kestrel.packing', 'on', true);
    WITH gone AS (DELETE FROM dids d WHERE id = ANY(taken) RETURNING d) SELECT ARRAY(TABLE gone) INTO named;
    WITH gone AS (DELETE FROM file_states f WHERE file = ANY(taken) RETURNING f) SELECT ARRAY(TABLE gone) INTO stated;
    WITH gone AS (DELETE FROM contents WHERE file = ANY(taken) RETURNING *)
    SELECT array_agg(dataset) AS datasets, array_agg(file) AS files, array_agg(joined_at) AS times INTO joins FROM gone;
    PERFORM set_config('kestrel.packing', '', true);

    PERFORM join_runs('members', joins.datasets, joins.files, joins.times);
    PERFORM join_runs('owned', array_agg(listed_under(state, owner)), array_agg(id), NULL) FROM unnest(named);
    PERFORM join_runs('shared', array_agg(0::bigint), array_agg(file), NULL) FROM unnest(stated) WHERE length(datasets) > 8;

    -- A new name goes to the pack that would have it, or else to its scope's last.
    WITH targets AS MATERIALIZED (
        SELECT pack, CASE WHEN pack IS NULL THEN (d).scope END, array_remove(array_agg(d), NULL) AS named, array_agg(f) AS stated
        FROM (SELECT f.file, f FROM unnest(stated) f) f FULL JOIN (SELECT d.id, d FROM unnest(named) d) d ON id = file,
            LATERAL (SELECT coalesce(
                (SELECT pack FROM pack_of(file)), (SELECT pack FROM pack_for((d).scope, (d).name)),
                (SELECT pack FROM packs WHERE scope = (d).scope ORDER BY scope DESC, last_name DESC LIMIT 1)) AS pack OFFSET 0) t
        GROUP BY 1, 2)
    SELECT array_agg(w.id) AS ids, array_agg(w.pack) AS packs INTO moved FROM targets t, write_pack(t.pack, t.named, t.stated) w;
    PERFORM place_files(moved.ids, moved.packs);
    PERFORM pack_paths(block, ids, ARRAY(SELECT incarnation FROM unnest(replicas) one, unpacked_replicas(one))) FROM (
        SELECT file >> 6 AS block, array_agg(file) AS ids, array_agg(replicas) AS replicas, bool_or(noted) AS noted
        FROM unnest(stated) GROUP BY 1) blocks
    WHERE noted OR EXISTS (SELECT FROM path_blocks WHERE block = blocks.block OFFSET 0);
    RETURN cardinality(taken);
END $$;
