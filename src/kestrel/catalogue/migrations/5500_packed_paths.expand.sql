CREATE TABLE path_blocks (
    block        bigint PRIMARY KEY,
    slots        smallint[] STORAGE MAIN COMPRESSION lz4 NOT NULL,
    stores       integer[] STORAGE MAIN COMPRESSION lz4 NOT NULL,
    incarnations bigint[] STORAGE PLAIN NOT NULL,
    claimed      boolean[] STORAGE MAIN COMPRESSION lz4 NOT NULL,
    forms        text[] STORAGE MAIN COMPRESSION lz4 NOT NULL,
    ballast      bytea STORAGE MAIN COMPRESSION lz4 GENERATED ALWAYS AS (CASE WHEN cardinality(slots) BETWEEN 4 AND 90 THEN ballast() END) STORED
) WITH (toast_tuple_target = 128, autovacuum_vacuum_scale_factor = 0.02);

CREATE FUNCTION hashed_folders(scope text, name text) RETURNS text LANGUAGE sql IMMUTABLE
RETURN overlay(left(md5(scope || ':' || name), 4) PLACING '/' FROM 3 FOR 0);

CREATE FUNCTION form_of(path text, scope text, name text, incarnation bigint) RETURNS text LANGUAGE sql IMMUTABLE
RETURN replace(replace(replace(replace(path, name, E'\x01'), replace(left(name, 200), '/', '~'), E'\x02'),
    encode(int8send(incarnation), 'hex'), E'\x03'), hashed_folders(scope, name), E'\x04');

CREATE FUNCTION spelt_path(form text, scope text, name text, incarnation bigint) RETURNS text LANGUAGE sql IMMUTABLE
RETURN replace(replace(replace(replace(form,
    E'\x04', CASE WHEN strpos(form, E'\x04') > 0 THEN hashed_folders(scope, name) ELSE '' END),
    E'\x03', encode(int8send(incarnation), 'hex')),
    E'\x02', CASE WHEN strpos(form, E'\x02') > 0 THEN replace(left(name, 200), '/', '~') ELSE '' END), E'\x01', name);

CREATE TYPE clue_kind AS ENUM ('claim', 'content', 'ending', 'store');

CREATE TABLE loose_clues (key bigint NOT NULL, file bigint NOT NULL, kind clue_kind NOT NULL, PRIMARY KEY (kind, key, file));

CREATE TABLE clue_runs (
    last_key  bigint NOT NULL,
    last_file bigint NOT NULL,
    kind      clue_kind NOT NULL,
    keys      bigint[] STORAGE MAIN COMPRESSION lz4 NOT NULL,
    files     bigint[] STORAGE MAIN COMPRESSION lz4 NOT NULL,
    PRIMARY KEY (kind, last_key, last_file)
) WITH (toast_tuple_target = 128, autovacuum_vacuum_scale_factor = 0.02);

CREATE FUNCTION first_bits(hex text, bits integer) RETURNS bigint LANGUAGE sql IMMUTABLE
RETURN ('x' || left(hex, 8))::bit(32)::bigint >> (32 - bits);

CREATE FUNCTION claim_clue(key uuid) RETURNS bigint LANGUAGE sql IMMUTABLE RETURN first_bits(encode(uuid_send(key), 'hex'), 32);

CREATE FUNCTION content_clue(bytes bigint, adler32 bigint) RETURNS bigint LANGUAGE sql IMMUTABLE
RETURN first_bits(md5(int8send(bytes)), 31) << 32 | adler32;

CREATE FUNCTION ending_clue(path text) RETURNS bigint LANGUAGE sql IMMUTABLE
RETURN (first_bits(md5(split_part(path, '/', -1)), 28) << 12) | (first_bits(md5(split_part(path, '/', -2)), 6) << 6)
    | first_bits(md5(split_part(path, '/', -3)), 6);

CREATE FUNCTION clues(of_kind clue_kind, low bigint, high bigint) RETURNS TABLE (key bigint, file bigint) LANGUAGE sql STABLE AS $$
    SELECT key, file FROM loose_clues WHERE kind = of_kind AND key BETWEEN low AND high
    UNION ALL SELECT unnest(keys[first:last]), unnest(files[first:last]) FROM (
        SELECT *, width_bucket(low - 1, keys) + 1 AS first, width_bucket(high, keys) AS last FROM (
            SELECT keys || '{}' AS keys, files FROM clue_runs WHERE kind = of_kind AND last_key BETWEEN low AND high
            UNION ALL (SELECT keys || '{}', files FROM clue_runs WHERE kind = of_kind AND last_key > high
                       ORDER BY last_key, last_file LIMIT 1) OFFSET 0) runs OFFSET 0) placed
    WHERE first <= last
$$;

CREATE FUNCTION packed_paths(of_file bigint, scope text = NULL, name text = NULL)
RETURNS TABLE (place integer, store integer, incarnation bigint, claimed boolean, path text) LANGUAGE plpgsql STABLE ROWS 2 AS $$
DECLARE
    own record;
BEGIN
    SELECT array_positions(slots, (of_file & 63)::smallint) AS places, b.stores, b.incarnations, b.claimed, b.forms INTO own
    FROM path_blocks b WHERE block = of_file >> 6;
    FOREACH place IN ARRAY coalesce(own.places, '{}') LOOP
        IF name IS NULL THEN
            SELECT d.scope, d.name INTO scope, name FROM packed_did(of_file) d;
        END IF;
        store := own.stores[place];
        incarnation := own.incarnations[place];
        claimed := own.claimed[place];
        path := spelt_path(own.forms[place], scope, name, incarnation);
        RETURN NEXT;
    END LOOP;
END $$;

CREATE FUNCTION with_packed_paths(seen file_columns) RETURNS file_columns LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF (SELECT max(block) + 1 FROM path_blocks) * 64 > ANY(seen.ids) THEN
        seen.notes := ARRAY(
            SELECT (files[n], incarnation, NULL, NULL, spelt_path(form, scopes[n], names[n], incarnation), NULL)::replica_notes
            FROM (SELECT id >> 6 AS block, array_agg(id) AS files, array_agg(scope) AS scopes, array_agg(name) AS names
                  FROM unnest(seen.ids, seen.scopes, seen.names) one (id, scope, name) GROUP BY 1) asked,
                LATERAL (SELECT array_position(files, block * 64 + unnest(slots)) AS n, unnest(incarnations) AS incarnation,
                             unnest(forms) AS form
                         FROM path_blocks WHERE block = asked.block OFFSET 0) b
            WHERE n IS NOT NULL) || seen.notes;
    END IF;
    RETURN seen;
END $$;

CREATE FUNCTION packed_claims_of(of_file bigint) RETURNS SETOF claimed_paths LANGUAGE plpgsql STABLE ROWS 2 AS $$
BEGIN
    RETURN QUERY SELECT md5(path)::uuid, of_file, store, bytes, adler32, '' FROM packed_did(of_file), packed_paths(of_file, scope, name)
    WHERE claimed AND EXISTS (SELECT FROM stores WHERE id = store OFFSET 0);
END $$;

CREATE FUNCTION packed_claims_on(keys uuid[]) RETURNS SETOF claimed_paths LANGUAGE plpgsql STABLE ROWS 2 AS $$
BEGIN
    IF EXISTS (SELECT FROM path_blocks) THEN
        RETURN QUERY SELECT DISTINCT c.* FROM (SELECT wanted, claim_clue(wanted) AS clue FROM unnest(keys) wanted OFFSET 0) asked,
            clues('claim', clue, clue) hint, packed_claims_of(hint.file) c
        WHERE c.key = wanted;
    END IF;
END $$;

CREATE FUNCTION packed_claims_after(after_key uuid, after_store integer, most integer) RETURNS SETOF claimed_paths
LANGUAGE plpgsql STABLE AS $$
DECLARE
    low bigint := claim_clue(after_key);
    high bigint;
    given integer;
BEGIN
    WHILE most > 0 AND low < 1::bigint << 32 LOOP
        high := least(4294967295,
            (SELECT key FROM loose_clues WHERE kind = 'claim' AND key >= low ORDER BY key OFFSET most LIMIT 1),
            (SELECT last_key FROM clue_runs WHERE kind = 'claim' AND last_key >= low ORDER BY last_key OFFSET most / 256 LIMIT 1));
        RETURN QUERY SELECT DISTINCT c.* FROM clues('claim', low, high) hint, packed_claims_of(hint.file) c
        WHERE claim_clue(c.key) = hint.key AND (c.key, c.store) > (after_key, after_store);
        GET DIAGNOSTICS given = ROW_COUNT;
        most := most - given;
        low := high + 1;
    END LOOP;
END $$;

CREATE FUNCTION packed_with_ending(wanted text) RETURNS SETOF bigint LANGUAGE plpgsql STABLE ROWS 1 AS $$
DECLARE
    unknown constant bigint := coalesce(('{4095, 63}'::int[])[cardinality(string_to_array(wanted, '/'))], 0);
BEGIN
    RETURN QUERY SELECT r.file FROM clues('ending', ending_clue(wanted) & ~unknown, ending_clue(wanted) | unknown) hint,
        replicas_of(hint.file) r
    WHERE right(path, length(wanted) + 1) = '/' || wanted;
END $$;

CREATE VIEW loose_claims AS TABLE claimed_paths;

CREATE FUNCTION claims_on(keys uuid[]) RETURNS SETOF claimed_paths LANGUAGE sql STABLE AS $$
    SELECT * FROM claimed_paths WHERE key = ANY(keys) UNION ALL SELECT * FROM packed_claims_on(keys)
$$;

CREATE FUNCTION page_of_claims(after_key uuid, after_store integer, most integer) RETURNS SETOF claimed_paths
LANGUAGE sql STABLE AS $$
    (SELECT * FROM claimed_paths WHERE (key, store) > (after_key, after_store) ORDER BY key, store LIMIT most)
    UNION ALL SELECT * FROM packed_claims_after(after_key, after_store, most)
    ORDER BY key, store LIMIT most
$$;

CREATE FUNCTION claims_like(size bigint, low bigint, high bigint, of_store integer, path text, suffix text)
RETURNS SETOF claimed_paths LANGUAGE sql STABLE AS $$
    SELECT * FROM (
        SELECT * FROM claimed_paths WHERE suffix IS NULL
        UNION ALL SELECT * FROM claimed_paths WHERE suffix IS NOT NULL AND own_suffix = ''
        UNION ALL SELECT * FROM claimed_paths WHERE own_suffix = suffix AND (key, store) <> (md5(path)::uuid, of_store)
        UNION ALL SELECT c.* FROM clues('content', content_clue(size, low), content_clue(size, high)) hint,
            packed_claims_of(hint.file) c) either
    WHERE bytes = size AND adler32 BETWEEN low AND high
$$;

CREATE FUNCTION has_adopted(at_store integer) RETURNS boolean LANGUAGE sql STABLE AS $$
    SELECT EXISTS (
        SELECT FROM claimed_paths WHERE store = at_store AND store > 0 AND file IS NOT NULL
        UNION ALL SELECT FROM clues('store', at_store, at_store))
$$;

CREATE FUNCTION refuse_packed_claims() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF EXISTS (SELECT key, store FROM packed_claims_on(ARRAY(SELECT key FROM born)) INTERSECT SELECT key, store FROM born) THEN
        RAISE serialization_failure USING MESSAGE = 'a claim on the path has just been packed';
    END IF;
    RETURN NULL;
END $$;

CREATE TRIGGER unpacked AFTER INSERT ON claimed_paths REFERENCING NEW TABLE AS born EXECUTE FUNCTION refuse_packed_claims();

CREATE FUNCTION loosen_claims(keys uuid[], at_stores integer[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    claim claimed_paths;
    own integer;
BEGIN
    IF NOT EXISTS (SELECT key, store FROM claims_on(keys) INTERSECT SELECT * FROM unnest(keys, at_stores)) THEN
        RETURN;
    END IF;
    PERFORM pg_advisory_xact_lock_shared(64, 0);
    FOR claim IN
        SELECT * FROM packed_claims_on(keys) WHERE ((key, store) IN (SELECT * FROM unnest(keys, at_stores))) IS TRUE ORDER BY file
    LOOP
        PERFORM FROM path_blocks WHERE block = claim.file >> 6 FOR UPDATE;
        own := (SELECT place FROM packed_paths(claim.file) WHERE claimed AND (md5(path)::uuid, store) = (claim.key, claim.store));
        IF own IS NOT NULL THEN
            UPDATE path_blocks SET claimed[own] = false WHERE block = claim.file >> 6;
            INSERT INTO claimed_paths SELECT (claim).*;
        END IF;
    END LOOP;
END $$;

CREATE FUNCTION share_claims(keys uuid[], at_stores integer[]) RETURNS SETOF claimed_paths LANGUAGE plpgsql AS $$
BEGIN
    PERFORM loosen_claims(keys, at_stores);
    RETURN QUERY SELECT c.* FROM unnest(keys, at_stores) asked (key, store) JOIN claimed_paths c USING (key, store) FOR SHARE OF c;
END $$;

CREATE FUNCTION try_claims(keys uuid[], at_stores integer[]) RETURNS SETOF claimed_paths LANGUAGE plpgsql AS $$
BEGIN
    PERFORM loosen_claims(keys, at_stores);
    RETURN QUERY WITH tried AS (
        INSERT INTO claimed_paths AS c (key, store) SELECT * FROM unnest(keys, at_stores)
        ON CONFLICT (key, store) DO UPDATE SET file = c.file RETURNING c, xmax = 0 AS free)
    SELECT (c).* FROM tried WHERE free;
END $$;

CREATE FUNCTION drop_claims(keys uuid[], at_stores integer[], files bigint[] = NULL) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM loosen_claims(keys, at_stores);
    DELETE FROM claimed_paths c USING unnest(keys, at_stores, files) old (key, store, file)
    WHERE (c.key, c.store) = (old.key, old.store) AND (files IS NULL OR c.file = old.file);
END $$;

CREATE FUNCTION pack_paths(of_block bigint, taken bigint[], live bigint[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    noted constant bigint[] := ARRAY(SELECT DISTINCT file FROM replica_notes WHERE file = ANY(taken));
    new path_blocks;
BEGIN
    WITH notes AS MATERIALIZED (
        SELECT * FROM dids_of(noted) d, LATERAL (
            SELECT ctid AS at, store, incarnation, path, md5(path)::uuid AS key, form_of(path, scope, name, incarnation) AS form
            FROM replica_notes WHERE file = d.id AND num_nonnulls(cached_at, attempt) = 0 OFFSET 0) n
        WHERE spelt_path(form, scope, name, incarnation) = path),
    gone AS (DELETE FROM replica_notes WHERE ctid = ANY(ARRAY(SELECT at FROM notes))),
    claims AS (
        DELETE FROM claimed_paths WHERE ctid = ANY(ARRAY(
            SELECT ctid FROM notes n, LATERAL (
                SELECT ctid FROM claimed_paths c WHERE (c.key, c.store) = (n.key, n.store)
                    AND ROW(c.file, c.bytes, c.adler32, c.own_suffix)::text = ROW(n.id, n.bytes, n.adler32, '')::text
                FOR UPDATE SKIP LOCKED) c))
        RETURNING *),
    hinted AS (
        INSERT INTO loose_clues
        SELECT ending_clue(path), id, 'ending'::clue_kind FROM notes
        UNION SELECT claim_clue(key), file, 'claim' FROM claims
        UNION SELECT content_clue(bytes, adler32), file, 'content' FROM claims
        UNION SELECT store, 0, 'store' FROM claims
        ON CONFLICT DO NOTHING),
    whole AS (
        SELECT slot, store, incarnation, bool_or(claimed) AS claimed, form FROM (
            SELECT (id & 63)::smallint, store, incarnation, (key, store, id) IN (SELECT key, store, file FROM claims), form FROM notes
            UNION ALL SELECT unnest(slots), unnest(stores), unnest(incarnations), unnest(claimed), unnest(forms)
            FROM path_blocks WHERE block = of_block) each (slot, store, incarnation, claimed, form)
        WHERE claimed OR incarnation = ANY(live) OR of_block * 64 + slot <> ALL(taken)
        GROUP BY store, slot, incarnation, form ORDER BY store, slot, incarnation)
    SELECT of_block, array_agg(slot), array_agg(store), array_agg(incarnation), array_agg(claimed), array_agg(form) INTO new FROM whole;
    IF new.slots IS NULL THEN
        DELETE FROM path_blocks WHERE block = of_block;
    ELSE
        INSERT INTO path_blocks AS was VALUES (of_block, new.slots, new.stores, new.incarnations, new.claimed, new.forms)
        ON CONFLICT (block) DO UPDATE
        SET (slots, stores, incarnations, claimed, forms) = (new.slots, new.stores, new.incarnations, new.claimed, new.forms)
        WHERE (was.incarnations, was.claimed, was.forms) <> (new.incarnations, new.claimed, new.forms);
    END IF;
END $$;

CREATE FUNCTION pack_clues(first_kind clue_kind, first_key bigint, first_file bigint, most integer, fewest integer)
RETURNS TABLE (next_kind clue_kind, next_key bigint, next_file bigint) LANGUAGE plpgsql AS $$
DECLARE
    longest constant integer := 256;
    page loose_clues[];
    run record;
    was clue_runs;
BEGIN
    IF NOT pg_try_advisory_xact_lock(64, 2) THEN
        RETURN;
    END IF;
    page := ARRAY(
        SELECT c FROM loose_clues c WHERE (kind, key, file) >= (first_kind, first_key, first_file) ORDER BY kind, key, file LIMIT most + 1);
    FOR run IN
        SELECT c.kind, last_key, last_file, array_agg(key) AS keys, array_agg(file) AS files FROM unnest(page[:most]) c LEFT JOIN LATERAL (
            (SELECT last_key, last_file FROM clue_runs WHERE kind = c.kind AND (last_key, last_file) >= (key, file) ORDER BY 1, 2 LIMIT 1)
            UNION ALL (SELECT last_key, last_file FROM clue_runs WHERE kind = c.kind ORDER BY 1 DESC, 2 DESC LIMIT 1) LIMIT 1) r ON true
        GROUP BY 1, 2, 3 HAVING count(*) >= fewest
    LOOP
        DELETE FROM clue_runs WHERE (kind, last_key, last_file) = (run.kind, run.last_key, run.last_file) RETURNING * INTO was;
        WITH gone AS (
            DELETE FROM loose_clues c USING unnest(run.keys, run.files) old (key, file)
            WHERE (c.kind, c.key, c.file) = (run.kind, old.key, old.file) RETURNING c.key, c.file)
        INSERT INTO clue_runs SELECT keys[cardinality(keys)], files[cardinality(keys)], run.kind, keys, files FROM (
            SELECT array_agg(key ORDER BY key, file) AS keys, array_agg(file ORDER BY key, file) AS files FROM (
                SELECT *, (row_number() OVER (ORDER BY key, file) - 1) * ((count(*) OVER () - 1) / longest + 1) / count(*) OVER () AS piece
                FROM (TABLE gone UNION SELECT * FROM unnest(was.keys, was.files)) whole) cut
            GROUP BY piece) pieces;
    END LOOP;
    RETURN QUERY SELECT kind, key, file FROM unnest(page[most + 1:]);
END $$;

CREATE OR REPLACE FUNCTION files_at_like_paths(wanted text) RETURNS bigint[] LANGUAGE sql STABLE AS $$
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

ALTER FUNCTION replicas_in RENAME TO former_replicas_in;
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
CREATE OR REPLACE VIEW replicas AS SELECT r.* FROM all_states f, replicas_in(f.file, f.noted, f.replicas) r;
DROP FUNCTION former_replicas_in;

CREATE FUNCTION listed_at(wanted integer, first_file bigint, last_file bigint) RETURNS TABLE (file bigint, incarnation bigint,
    state replica_state, verified_at timestamptz, path text, scope text, name text, bytes bigint, adler32 bigint)
LANGUAGE sql STABLE AS $$
    SELECT r.file, incarnation, r.state, verified_at, path, scope, name, bytes, adler32
    FROM (SELECT ARRAY(SELECT * FROM files_at(wanted, first_file, last_file)) AS files OFFSET 0) there,
        LATERAL (SELECT * FROM states_of(files) FULL JOIN dids_of(files) ON file = id OFFSET 0) f,
        replicas_in(f.file, noted, replicas, scope, name) r
    WHERE store = wanted
$$;

DROP FUNCTION listing_of;
CREATE FUNCTION listing_of(of_file bigint, noted boolean, scope text = NULL, name text = NULL)
RETURNS TABLE (paths jsonb, hidden bigint[]) LANGUAGE sql STABLE AS $$
    SELECT CASE WHEN noted THEN (SELECT jsonb_agg(jsonb_build_array(incarnation, path)) FROM (
            SELECT incarnation, path FROM packed_paths(of_file, scope, name)
            UNION ALL SELECT incarnation, path FROM replica_notes WHERE file = of_file) either) END,
        -- The least file is asked for once, and spares most probes.
        CASE WHEN of_file >= (SELECT min(file) FROM outages)
            THEN ARRAY(SELECT incarnation FROM outages WHERE file = of_file AND until > catalogue_now()) END
$$;
