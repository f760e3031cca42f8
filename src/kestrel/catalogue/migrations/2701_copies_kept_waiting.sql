-- The copies that a waiting rule keeps get a payer. No file is read here: the expirer goes through them.
ALTER TABLE file_states ADD counted boolean NOT NULL DEFAULT false;
ALTER TABLE file_states ALTER counted SET DEFAULT true;

CREATE TABLE recounting (after_file bigint NOT NULL);
INSERT INTO recounting SELECT 0 WHERE EXISTS (SELECT FROM file_states);

ALTER TYPE file_columns ADD ATTRIBUTE uncounted bigint[];

CREATE OR REPLACE FUNCTION look_at(wanted bigint[]) RETURNS SETOF file_columns LANGUAGE sql STABLE AS $$
    SELECT ids, scopes, names, sizes, adler32s, owners, states, replicas, locks, datasets, keepers,
        CASE WHEN noted IS NOT NULL THEN ARRAY(SELECT n FROM replica_notes n WHERE n.file = ANY(noted)) END,
        CASE WHEN noted IS NOT NULL THEN ARRAY(SELECT file FROM write_offs WHERE file = ANY(noted)) END, uncounted
    FROM (SELECT array_agg(file) AS ids, array_agg(replicas) AS replicas, array_agg(locks) AS locks,
              array_agg(datasets) AS datasets, array_agg(file) FILTER (WHERE noted) AS noted,
              array_agg(file) FILTER (WHERE NOT counted) AS uncounted
          FROM (SELECT * FROM file_states WHERE file = ANY(wanted) ORDER BY file) sorted) s,
        LATERAL (SELECT array_agg(scope) AS scopes, array_agg(name) AS names, array_agg(bytes) AS sizes,
                     array_agg(adler32) AS adler32s, array_agg(owner) AS owners, array_agg(state) AS states,
                     array_agg(keeper) AS keepers
                 FROM (SELECT * FROM dids WHERE id = ANY(s.ids) ORDER BY id) sorted) d
$$;

-- For these files, the stores of `payers.kept_waiting` that are not `unlocked`, whether or not the file is `counted`.
CREATE FUNCTION kept_waiting(wanted bigint[]) RETURNS TABLE (file bigint, store integer, counted boolean)
LANGUAGE sql STABLE AS $$
    SELECT f.file, loose.store, counted FROM file_states f,
        LATERAL (SELECT array_agg(store) FILTER (WHERE state = 'available') AS present,
                     array_agg(store) FILTER (WHERE keep_until IS NOT NULL AND state NOT IN ('bad', 'leftover', 'deleting')) AS fresh
                 FROM unpacked_replicas(f.replicas)) r,
        LATERAL (SELECT array_agg(store) AS locked, bool_or(account <> 0 AND store <> ALL(present)) AS waits
                 FROM unpacked_locks(f.locks)) l,
        LATERAL (SELECT store, cached_at FROM replicas WHERE waits AND file = f.file AND state = 'available'
                 ORDER BY cached_at <= 'epoch' NULLS FIRST, keep_until IS NULL, store
                 OFFSET (0 > ALL(locked))::int) loose  -- With no lock at any store, the first is held anyway.
    WHERE f.file = ANY(wanted) AND f.locks <> '' AND loose.store <> ALL(locked || fresh)
        AND (cardinality(present) = 1 OR coalesce(cached_at = 'epoch', true))
$$;
