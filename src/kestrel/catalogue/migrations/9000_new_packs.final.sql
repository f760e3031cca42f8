-- 0.6 reads neither packed paths nor erased files in packs, and knows neither of these backfills.

DROP VIEW unsettled_dids;
DROP FUNCTION replicas_at;

CREATE OR REPLACE FUNCTION idle_files(after_file bigint, most integer, idle_since timestamptz, OUT last_seen bigint, OUT idle bigint[])
LANGUAGE sql STABLE AS $$
    SELECT max(file), coalesce(array_agg(file ORDER BY datasets, file) FILTER (WHERE CASE WHEN replicas = '' THEN
        locks = '' AND (SELECT state = 'erased' AND created_at <= idle_since FROM did(file)) ELSE (
        SELECT bool_and(state = 'available' AND coalesce(greatest(verified_at, read_at), '-infinity') <= idle_since)
            AND array_agg(store) @> ARRAY(SELECT store FROM unpacked_locks(locks))
        FROM unpacked_replicas(replicas)) END), '{}')
    FROM (SELECT * FROM file_states WHERE file > after_file ORDER BY file LIMIT most) page
$$;

CREATE OR REPLACE FUNCTION pack_files(wanted bigint[], idle_since timestamptz) RETURNS integer LANGUAGE plpgsql AS $$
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

CREATE OR REPLACE FUNCTION look_at(wanted bigint[]) RETURNS file_columns LANGUAGE plpgsql STABLE AS $$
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

DELETE FROM fills WHERE name = 'the scopes of rules';
SELECT fill_later('the scopes of rules', 'rules');
SELECT fill_later('the sizes of collections', 'collections');

-- An expirer of 0.6 took every note of reads in its cell to be of a dataset whose home that is.
WITH strays AS (
    DELETE FROM dataset_reads
    WHERE dataset < (SELECT id::bigint << 48 FROM this_cell) OR dataset >= (SELECT id::bigint + 1 << 48 FROM this_cell) RETURNING *)
INSERT INTO travelling_reads (home, datasets, reads, read_at)
SELECT dataset >> 48, array_agg(dataset), array_agg(reads), array_agg(read_at) FROM strays GROUP BY 1;
