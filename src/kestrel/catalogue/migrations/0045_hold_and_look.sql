-- Whoever takes a lock must read in a later statement, since one statement sees the world from before its wait.
-- Each statement of a volatile function is a later one, so these do both in one round trip.

-- One row of columns, on which both ends spend less than on a row for each file.
CREATE TYPE file_columns AS (
    ids bigint[], scopes text[], names text[], sizes bigint[], adler32s bigint[], owners integer[], states did_state[],
    replicas bytea[], locks bytea[], datasets bytea[], keepers integer[], notes replica_notes[]);

-- One pass of each table's index is cheaper than a join, which descends one of them for each file.
CREATE FUNCTION look_at(wanted bigint[]) RETURNS SETOF file_columns LANGUAGE sql STABLE AS $$
    SELECT ids, scopes, names, sizes, adler32s, owners, states, replicas, locks, datasets, keepers,
        CASE WHEN noted IS NOT NULL THEN ARRAY(SELECT n FROM replica_notes n WHERE n.file = ANY(noted)) END
    FROM (SELECT array_agg(file) AS ids, array_agg(replicas) AS replicas, array_agg(locks) AS locks,
              array_agg(datasets) AS datasets, array_agg(file) FILTER (WHERE noted) AS noted
          FROM (SELECT * FROM file_states WHERE file = ANY(wanted) ORDER BY file) sorted) s,
        LATERAL (SELECT array_agg(scope) AS scopes, array_agg(name) AS names, array_agg(bytes) AS sizes,
                     array_agg(adler32) AS adler32s, array_agg(owner) AS owners, array_agg(state) AS states,
                     array_agg(keeper) AS keepers
                 FROM (SELECT * FROM dids WHERE id = ANY(s.ids) ORDER BY id) sorted) d
$$;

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
    SELECT * INTO found_files FROM look_at(awaited || tried);
END $$;

-- Takes the gate of each collection among these, in the order and by the keys of `Tx.lock`, and then reads them all.
CREATE FUNCTION steady_names(of_scopes text[], own_names text[], gate integer, exclusive boolean)
RETURNS TABLE (id bigint, scope text, name text, kind did_kind, owner integer, scope_owner integer, open boolean,
    monotonic boolean) LANGUAGE plpgsql AS $$
#variable_conflict use_column
DECLARE
    ids bigint[] := ARRAY(
        SELECT id FROM (
            SELECT id, kind, (id & 2147483647)::int AS key FROM unnest(of_scopes, own_names) wanted (scope, name)
            JOIN names USING (scope, name) ORDER BY key OFFSET 0) named
        WHERE kind = 'file' OR (CASE WHEN exclusive THEN pg_advisory_xact_lock(gate, key)
                                ELSE pg_advisory_xact_lock_shared(gate, key) END)::text = '');
BEGIN
    RETURN QUERY
    SELECT d.id, d.scope, d.name, d.kind, d.owner, (SELECT account FROM scopes s WHERE s.name = d.scope), c.open, c.monotonic
    FROM dids d LEFT JOIN collections c ON c.id = d.id
    WHERE d.id = ANY(ids) AND d.state::text IN ('provisional', 'registered');
END $$;
