CREATE FUNCTION ballast() RETURNS bytea LANGUAGE sql IMMUTABLE RETURN decode(repeat('00', 1900), 'hex');

CREATE FUNCTION add_ballast() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.ballast := ballast();
    RETURN NEW;
END $$;

ALTER TABLE packs ALTER heirships DROP NOT NULL, ADD erased boolean[] STORAGE MAIN COMPRESSION lz4,
    ADD ballast bytea STORAGE MAIN COMPRESSION lz4;
ALTER TABLE pack_states ADD ballast bytea STORAGE MAIN COMPRESSION lz4;
ALTER TABLE pack_places ALTER packs SET STORAGE MAIN, ALTER packs SET COMPRESSION lz4, ADD ballast bytea STORAGE MAIN COMPRESSION lz4,
    SET (toast_tuple_target = 128), RESET (autovacuum_vacuum_scale_factor), SET (autovacuum_vacuum_scale_factor = 0.02);
ALTER TABLE file_runs ADD ballast bytea STORAGE MAIN COMPRESSION lz4;
ALTER TABLE metadata_blocks ALTER key SET STORAGE MAIN, ALTER places SET STORAGE PLAIN, ALTER least_text SET STORAGE MAIN,
    ALTER greatest_text SET STORAGE MAIN, ALTER vals SET STORAGE MAIN, ADD ballast bytea STORAGE MAIN COMPRESSION lz4,
    SET (toast_tuple_target = 128);

CREATE TRIGGER ballast BEFORE INSERT OR UPDATE ON metadata_blocks FOR EACH ROW WHEN (NEW.vals -> 15 IS NOT NULL) EXECUTE FUNCTION add_ballast();
CREATE TRIGGER ballast BEFORE INSERT OR UPDATE ON packs FOR EACH ROW WHEN (cardinality(NEW.ids) BETWEEN 3 AND 24) EXECUTE FUNCTION add_ballast();
CREATE TRIGGER ballast BEFORE INSERT OR UPDATE ON pack_states FOR EACH ROW WHEN (cardinality(NEW.noted) > 2) EXECUTE FUNCTION add_ballast();
CREATE TRIGGER ballast BEFORE INSERT OR UPDATE ON pack_places FOR EACH ROW WHEN (NEW.packs <> '{}') EXECUTE FUNCTION add_ballast();
CREATE TRIGGER ballast BEFORE INSERT OR UPDATE ON file_runs FOR EACH ROW WHEN (cardinality(NEW.files) BETWEEN 8 AND 250) EXECUTE FUNCTION add_ballast();

CREATE FUNCTION listed_under(state did_state, owner integer) RETURNS bigint LANGUAGE sql IMMUTABLE
RETURN CASE state WHEN 'registered' THEN owner WHEN 'erased' THEN 0 END;

CREATE FUNCTION packed_did_state(erased boolean) RETURNS did_state LANGUAGE sql IMMUTABLE
RETURN CASE WHEN erased THEN 'erased'::did_state ELSE 'registered' END;

CREATE OR REPLACE FUNCTION packs_of(wanted bigint[]) RETURNS TABLE (pack integer, files bigint[]) LANGUAGE sql STABLE AS $$
    SELECT pack, array_agg(DISTINCT id) FROM (
        SELECT id, packs[(id & 127) + 1] AS pack FROM (
            SELECT unnest(ids) AS id, packs FROM (SELECT id >> 7 AS block, array_agg(id) AS ids FROM unnest(wanted) id GROUP BY 1) asked,
                LATERAL (SELECT packs || '{}' AS packs FROM pack_places WHERE block = asked.block OFFSET 0) places) each) placed
    WHERE pack <> 0 GROUP BY pack
$$;

CREATE OR REPLACE FUNCTION packed_ids_down(first_id bigint, last_id bigint) RETURNS TABLE (id bigint) LANGUAGE sql STABLE AS $$
    SELECT id FROM (SELECT block, packs || '{}' AS packs FROM pack_places
                    WHERE block BETWEEN first_id >> 7 AND last_id >> 7 ORDER BY block DESC OFFSET 0) blocks,
        generate_series(block * 128 + 127, block * 128, -1) id
    WHERE packs[(id & 127) + 1] <> 0 AND id BETWEEN first_id AND last_id
$$;

CREATE OR REPLACE FUNCTION dids_in(of_pack integer, wanted bigint[]) RETURNS SETOF dids LANGUAGE sql STABLE AS $$
    SELECT ids[n], births[n], sizes[n], adler32s[n] + 2147483648, owners[n], 'file'::did_kind, packed_did_state(erased[n]),
        guids[n], uuid_send(md5s[n]), scope, names[n], NULL::integer, heirships[n]
    FROM (SELECT scope, ids || '{}' AS ids, names || '{}' AS names, births || '{}' AS births, sizes || '{}' AS sizes,
              adler32s, owners || '{}' AS owners, guids, md5s, heirships || '{}' AS heirships, erased
          FROM packs WHERE pack = of_pack OFFSET 0) p,
        LATERAL (SELECT array_position(ids, unnest(wanted)) AS n) slots
$$;

CREATE OR REPLACE FUNCTION packed_did(wanted bigint) RETURNS SETOF dids LANGUAGE sql STABLE AS $$
    SELECT wanted, births[n], sizes[n], adler32s[n] + 2147483648, owners[n], 'file'::did_kind, packed_did_state(erased[n]),
        guids[n], uuid_send(md5s[n]), scope, names[n], NULL::integer, heirships[n]
    FROM (SELECT *, array_position(ids, wanted) AS n FROM packs WHERE pack = (SELECT pack FROM pack_of(wanted)) OFFSET 0) p
$$;

CREATE OR REPLACE FUNCTION packed_named(of_scope text, own_name text) RETURNS SETOF dids LANGUAGE sql STABLE AS $$
    SELECT ids[n], births[n], sizes[n], adler32s[n] + 2147483648, owners[n], 'file'::did_kind, packed_did_state(erased[n]),
        guids[n], uuid_send(md5s[n]), of_scope, own_name, NULL::integer, heirships[n]
    FROM (SELECT *, array_position(names, own_name) AS n FROM packs
          WHERE scope = of_scope AND last_name >= own_name ORDER BY scope, last_name LIMIT 1) p
    WHERE n IS NOT NULL
$$;

CREATE FUNCTION with_packed_files(seen file_columns, wanted bigint[]) RETURNS file_columns LANGUAGE plpgsql STABLE AS $$
DECLARE
    more record;
BEGIN
    IF (SELECT max(block) + 1 FROM pack_places) * 128 > ANY(wanted) THEN
        SELECT array_agg(ids[n]) AS ids, array_agg(scope) AS scopes, array_agg(names[n]) AS names, array_agg(sizes[n]) AS sizes,
            array_agg(adler32s[n] + 2147483648) AS adler32s, array_agg(owners[n]) AS owners,
            array_agg(packed_did_state(erased[n])) AS states, array_agg(replicas[n]) AS replicas, array_agg(locks[n]) AS locks,
            array_agg(datasets[n]) AS datasets, array_agg(NULL::integer) AS keepers, array_agg(ids[n]) FILTER (WHERE noted[n]) AS noted
        INTO more FROM packs_of(wanted) asked,
            LATERAL (SELECT scope, ids || '{}' AS ids, names || '{}' AS names, sizes || '{}' AS sizes, adler32s, owners || '{}' AS owners,
                         erased, noted || '{}' AS noted, replicas || '{}' AS replicas, locks || '{}' AS locks, datasets || '{}' AS datasets
                     FROM packs JOIN pack_states USING (pack) WHERE pack = asked.pack OFFSET 0) p,
            LATERAL (SELECT array_position(ids, unnest(files)) AS n) slots;
        seen := (seen.ids || more.ids, seen.scopes || more.scopes, seen.names || more.names, seen.sizes || more.sizes,
            seen.adler32s || more.adler32s, seen.owners || more.owners, seen.states || more.states, seen.replicas || more.replicas,
            seen.locks || more.locks, seen.datasets || more.datasets, seen.keepers || more.keepers, seen.notes, seen.written_off,
            seen.uncounted, more.ids);
        IF more.noted IS NOT NULL THEN
            seen.notes := seen.notes || ARRAY(SELECT n FROM replica_notes n WHERE file = ANY(more.noted));
            seen.written_off := seen.written_off || ARRAY(SELECT file FROM write_offs WHERE file = ANY(more.noted));
        END IF;
    END IF;
    RETURN seen;
END $$;

CREATE VIEW provisional_dids AS SELECT * FROM dids WHERE state::text = 'provisional';

CREATE FUNCTION live_packed_dids(wanted bigint[]) RETURNS SETOF dids LANGUAGE sql STABLE AS $$
    SELECT * FROM packed_dids(wanted) WHERE state::text = 'registered'
$$;

CREATE FUNCTION erased_between(first_id bigint, last_id bigint) RETURNS TABLE (id bigint) LANGUAGE sql STABLE AS $$
    SELECT id FROM dids WHERE id BETWEEN first_id AND last_id AND state::text = 'erased'
    UNION ALL SELECT * FROM listed_files('owned', 0, first_id, last_id)
$$;

CREATE VIEW all_erased AS
SELECT id FROM dids WHERE state::text = 'erased' UNION ALL SELECT unnest(files) FROM file_runs WHERE list = 'owned' AND subject = 0;

CREATE OR REPLACE FUNCTION page_of_births(after_id bigint, since timestamptz, most bigint) RETURNS TABLE (id bigint) LANGUAGE sql STABLE AS $$
    (SELECT id FROM dids WHERE id > after_id AND created_at > since AND state::text IN ('provisional', 'registered')
     ORDER BY id LIMIT most)
    UNION (SELECT p.id FROM (
            SELECT block FROM pack_places b WHERE block >= after_id >> 7
                AND EXISTS (SELECT FROM packs WHERE pack = ANY(b.packs) AND since < ANY(births) OFFSET 0) ORDER BY block OFFSET 0) young,
        packed_ids(greatest(after_id + 1, block << 7), block << 7 | 127) p, live_did(p.id) WHERE created_at > since LIMIT most)
    ORDER BY id LIMIT most
$$;

CREATE OR REPLACE FUNCTION packed_names(of_scope text, after_name text, low text, high text)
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

CREATE OR REPLACE VIEW all_dids AS
SELECT * FROM dids
UNION ALL SELECT d.* FROM packs, dids_in(pack, ids) d WHERE NOT EXISTS (SELECT FROM dids WHERE id = d.id OFFSET 0);

CREATE OR REPLACE VIEW all_states AS
SELECT * FROM file_states
UNION ALL SELECT f.* FROM packs, states_in(pack, ids) f WHERE NOT EXISTS (SELECT FROM file_states WHERE file = f.file OFFSET 0);

CREATE OR REPLACE FUNCTION looked_up(of_scope text, own_name text) RETURNS TABLE (kind did_kind, id bigint, bytes bigint, adler32 bigint,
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

CREATE OR REPLACE FUNCTION faults_of_packs(first_file bigint, last_file bigint) RETURNS TABLE (file bigint, way text) LANGUAGE sql STABLE AS $$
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

CREATE OR REPLACE FUNCTION loosen(wanted bigint[]) RETURNS void LANGUAGE plpgsql AS $$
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

CREATE OR REPLACE FUNCTION write_pack(target integer, named dids[], stated file_states[]) RETURNS TABLE (id bigint, pack integer)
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

CREATE OR REPLACE FUNCTION count_of_files(most bigint) RETURNS bigint LANGUAGE sql STABLE AS $$
    SELECT count(*) FROM (
        (SELECT id FROM dids WHERE kind = 'file' AND state = 'registered' ORDER BY owner, id LIMIT most)
        UNION ALL SELECT unnest(files) FROM file_runs WHERE list = 'owned' AND subject > 0 LIMIT most) some_
$$;
