-- One row for all that changes under a file's hold, so that reading a file costs the same however many rules it has.
-- `copies/packing.py` writes the values. Numbers are big-endian, and times are microseconds since 1970, or 0 for none.

CREATE TABLE file_states (
    file     bigint NOT NULL,
    noted    boolean NOT NULL,  -- Some of its replicas have a row in `replica_notes`.
    replicas bytea NOT NULL,  -- 37 bytes each: incarnation 8, store 4, state 1, verified_at 8, read_at 8, keep_until 8.
    locks    bytea NOT NULL,  -- 17 bytes each: rule 8, store 4, account 4, leaving 1.
    datasets bytea NOT NULL  -- 8 bytes each. `contents` has the same pairs, to list a dataset.
) WITH (fillfactor = 85);

-- What only some replicas have, and is searched for.
CREATE TABLE replica_notes (
    file        bigint NOT NULL,
    incarnation bigint NOT NULL,
    store       integer NOT NULL,
    cached_at   timestamptz,  -- Set while a cache keeps it without a lock: its last use.
    path        text,  -- Only for a replica that Kestrel did not write.
    PRIMARY KEY (file, incarnation)
);

CREATE FUNCTION packed_time(timestamptz) RETURNS bytea LANGUAGE sql STABLE
RETURN int8send(coalesce((extract(epoch FROM $1) * 1000000)::bigint, 0));

CREATE FUNCTION unpacked_time(bit) RETURNS timestamptz LANGUAGE sql STABLE
RETURN timestamptz 'epoch' + nullif($1::bigint, 0) * interval '1 microsecond';

CREATE FUNCTION replica_states() RETURNS replica_state[] LANGUAGE sql IMMUTABLE
RETURN '{uploading, copying, archiving, available, bad, leftover, deleting}'::replica_state[];

CREATE FUNCTION packed_replica(bigint, integer, replica_state, timestamptz, timestamptz, timestamptz) RETURNS bytea
LANGUAGE sql STABLE
RETURN int8send($1) || int4send($2) || set_byte('\x00', 0, array_position(replica_states(), $3) - 1)
    || packed_time($4) || packed_time($5) || packed_time($6);

CREATE FUNCTION packed_lock(bigint, integer, integer, boolean) RETURNS bytea LANGUAGE sql STABLE
RETURN int8send($1) || int4send($2) || int4send($3) || boolsend($4);

-- The value cut into records of so many bytes. As bits, their fields can be cast to numbers.
CREATE FUNCTION records(packed bytea, width integer) RETURNS SETOF bit LANGUAGE sql STABLE AS $$
    SELECT substring(bits FROM generate_series(1, length(bits), 8 * width) FOR 8 * width)
    FROM (SELECT ('x' || encode(packed, 'hex'))::varbit AS bits OFFSET 0) whole
$$;

CREATE FUNCTION unpacked_replicas(bytea) RETURNS TABLE (incarnation bigint, store integer, state replica_state,
    verified_at timestamptz, read_at timestamptz, keep_until timestamptz) LANGUAGE sql STABLE AS $$
    SELECT substring(bits FROM 1 FOR 64)::bigint, substring(bits FROM 65 FOR 32)::int,
        (replica_states())[substring(bits FROM 97 FOR 8)::int + 1], unpacked_time(substring(bits FROM 105 FOR 64)),
        unpacked_time(substring(bits FROM 169 FOR 64)), unpacked_time(substring(bits FROM 233 FOR 64))
    FROM records($1, 37) bits
$$;

CREATE FUNCTION unpacked_locks(bytea) RETURNS TABLE (rule bigint, store integer, account integer, leaving boolean)
LANGUAGE sql STABLE AS $$
    SELECT substring(bits FROM 1 FOR 64)::bigint, substring(bits FROM 65 FOR 32)::int,
        substring(bits FROM 97 FOR 32)::int, get_bit(bits, 135) = 1
    FROM records($1, 17) bits
$$;

INSERT INTO replica_notes
SELECT file, incarnation, store, cached_at, path FROM replicas WHERE cached_at IS NOT NULL OR path IS NOT NULL;

INSERT INTO file_states
SELECT id, coalesce(r.noted, false), coalesce(r.packed, ''), coalesce(l.packed, ''), coalesce(c.packed, '')
FROM dids
LEFT JOIN (SELECT file, bool_or(cached_at IS NOT NULL OR path IS NOT NULL) AS noted,
               string_agg(packed_replica(incarnation, store, state, verified_at, read_at, keep_until), '') AS packed
           FROM replicas GROUP BY file) r ON r.file = id
LEFT JOIN (SELECT file, string_agg(packed_lock(rule, store, account, leaving), '' ORDER BY rule, store) AS packed
           FROM locks GROUP BY file) l ON l.file = id
LEFT JOIN (SELECT file, string_agg(int8send(dataset), '' ORDER BY dataset) AS packed FROM contents GROUP BY file) c
    ON c.file = id
WHERE kind = 'file' ORDER BY id;

DROP VIEW listed_replicas;
DROP TABLE replicas, locks;

ALTER TABLE file_states ADD PRIMARY KEY (file);
CREATE INDEX replica_notes_cached ON replica_notes (store, cached_at) WHERE cached_at IS NOT NULL;
CREATE INDEX replica_notes_by_ending ON replica_notes ((left(reverse(path), 64) COLLATE "C")) WHERE path IS NOT NULL;

-- For questions in SQL. Narrow them by file, since no other column has an index.
CREATE VIEW replicas AS
SELECT file, r.*,
    CASE WHEN noted THEN (SELECT cached_at FROM replica_notes n WHERE (n.file, n.incarnation) = (f.file, r.incarnation)) END
        AS cached_at,
    CASE WHEN noted THEN (SELECT path FROM replica_notes n WHERE (n.file, n.incarnation) = (f.file, r.incarnation)) END
        AS path,
    f.replicas AS packed
FROM file_states f, unpacked_replicas(f.replicas) r;

CREATE VIEW locks AS SELECT file, l.* FROM file_states f, unpacked_locks(f.locks) l;

-- Most files that have no replica at the store are passed over without being unpacked.
CREATE FUNCTION replicas_at(wanted integer) RETURNS SETOF replicas LANGUAGE sql STABLE AS $$
    SELECT * FROM replicas WHERE position(int4send(wanted) IN packed) > 0 AND store = wanted
$$;

CREATE OR REPLACE FUNCTION files_at_like_paths(wanted text) RETURNS bigint[] LANGUAGE sql STABLE AS $$
    SELECT ARRAY(
        SELECT file FROM claimed_paths WHERE file IS NOT NULL AND key = ANY(ARRAY(
            SELECT md5(array_to_string(parts[n:], '/'))::uuid
            FROM string_to_array(wanted, '/') parts, generate_subscripts(parts, 1) n))
        UNION
        SELECT file FROM replica_notes
        WHERE path IS NOT NULL AND right(path, length(wanted) + 1) = '/' || wanted
            AND left(reverse(path), 64) COLLATE "C"
                BETWEEN left(reverse(wanted) || '/', 64) AND left(reverse(wanted) || '0', 64))
$$;

-- What a look-up needs. `paths` are those that Kestrel did not choose, and `hidden` are kept from readers for now.
CREATE VIEW listed_replicas AS
SELECT file, replicas,
    CASE WHEN noted THEN (SELECT jsonb_agg(jsonb_build_array(incarnation, path)) FROM replica_notes n WHERE n.file = f.file)
        END AS paths,
    -- The least file is asked for once, and spares most probes.
    CASE WHEN file >= (SELECT min(file) FROM outages)
        THEN ARRAY(SELECT incarnation FROM outages o WHERE o.file = f.file AND until > now()) END AS hidden
FROM file_states f;
