-- Files' metadata at rest, and their import's records. A block is 64 neighbouring ids. Only `names.metadata_blocks`
-- writes these. A DID's key is either here or in `metadata`, never in both, and a collection's is never here.

CREATE FUNCTION number_in(value jsonb) RETURNS numeric LANGUAGE sql IMMUTABLE
RETURN CASE WHEN jsonb_typeof(value) = 'number' THEN value::numeric
    WHEN (value #>> '{}') ~ '^[-+]?([0-9]+\.?[0-9]*|\.[0-9]+)([eE][-+]?[0-9]{1,3})?$' THEN (value #>> '{}')::numeric END;

CREATE FUNCTION term(key text, value text) RETURNS text LANGUAGE sql IMMUTABLE RETURN left(md5(key), 4) || left(value, 400);

-- What finds a block by one of its values: as text, and as a number in its shortest spelling.
CREATE FUNCTION terms(key text, vals jsonb) RETURNS tsvector LANGUAGE sql IMMUTABLE COST 20000
RETURN array_to_tsvector(ARRAY(
    SELECT (SELECT term(key, '')) || left(spelling, 400)
    FROM (SELECT unnest(ARRAY[value #>> '{}', trim_scale(number_in(value))::text]) FROM jsonb_array_elements(vals) value) each (spelling)
    WHERE spelling IS NOT NULL));

CREATE FUNCTION asking_for(key text, value text, as_start boolean) RETURNS tsquery LANGUAGE sql IMMUTABLE
RETURN ('''' || replace(replace(term(key, value), '\', '\\'), '''', '''''') || CASE WHEN as_start THEN ''':*' ELSE '''' END)::tsquery;

-- PostgreSQL compresses no row of under 2 kB. As a further column, this takes a row over that, and shrinks to 30 bytes.
CREATE FUNCTION ballast() RETURNS bytea LANGUAGE sql IMMUTABLE RETURN decode(repeat('00', 1900), 'hex');

-- A generated column would do, but cannot be added to a table without writing all of it.
CREATE FUNCTION add_ballast() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.ballast := ballast();
    RETURN NEW;
END $$;

CREATE TABLE metadata_blocks (
    block           bigint NOT NULL,
    imported        bigint NOT NULL,  -- Bit n: the value of the block's nth file is what an import last found.
    key             text STORAGE MAIN NOT NULL,
    places          bytea STORAGE PLAIN NOT NULL,  -- For each file, the place of its value in `vals`, from 1. It has none if that is 0.
    least_number    numeric,
    greatest_number numeric,
    least_text      text STORAGE MAIN,  -- Never NULL. But only a statement that says so should take their indexes for the primary key.
    greatest_text   text STORAGE MAIN,
    vals            jsonb STORAGE MAIN COMPRESSION lz4 NOT NULL,
    ballast         bytea STORAGE MAIN COMPRESSION lz4,
    PRIMARY KEY (block, key)
) WITH (toast_tuple_target = 128);
CREATE TRIGGER ballast BEFORE INSERT OR UPDATE ON metadata_blocks FOR EACH ROW WHEN (NEW.vals -> 15 IS NOT NULL) EXECUTE FUNCTION add_ballast();
CREATE INDEX metadata_blocks_terms ON metadata_blocks USING gin (terms(key, vals)) WITH (gin_pending_list_limit = 1024);
CREATE INDEX metadata_blocks_least_number ON metadata_blocks (key, least_number) WHERE least_number IS NOT NULL;
CREATE INDEX metadata_blocks_greatest_number ON metadata_blocks (key, greatest_number) WHERE greatest_number IS NOT NULL;
CREATE INDEX metadata_blocks_least_text ON metadata_blocks (key, least_text) WHERE least_text IS NOT NULL;
CREATE INDEX metadata_blocks_greatest_text ON metadata_blocks (key, greatest_text) WHERE greatest_text IS NOT NULL;

-- As `imported_dids.created_at`.
CREATE TABLE imported_dates (block bigint PRIMARY KEY, dates timestamptz[] NOT NULL);

-- Bit n: as a row of `unchecked_md5s` for the block's nth file.
CREATE TABLE unchecked_blocks (block bigint PRIMARY KEY, files bigint NOT NULL);

-- The blocks whose files have gained rows in `metadata`.
CREATE TABLE loose_metadata (at timestamptz NOT NULL DEFAULT catalogue_now(), block bigint NOT NULL);
CREATE INDEX ON loose_metadata (at);

CREATE FUNCTION value_in(places bytea, vals jsonb, did bigint) RETURNS jsonb LANGUAGE sql IMMUTABLE
RETURN vals -> (nullif(get_byte(places, (did & 63)::int), 0) - 1);

CREATE FUNCTION metadata_of(bigint) RETURNS TABLE (key text, value jsonb) LANGUAGE sql STABLE AS $$
    SELECT key, value FROM metadata WHERE did = $1
    UNION ALL SELECT key, value_in(places, vals, $1) FROM metadata_blocks
    WHERE block = $1 >> 6 AND get_byte(places, ($1 & 63)::int) > 0
$$;

CREATE FUNCTION metadata_at(bigint, text) RETURNS TABLE (value jsonb, text text, number numeric) LANGUAGE sql STABLE AS $$
    SELECT value, value #>> '{}', number_in(value) FROM (
        SELECT value_in(places, vals, $1) FROM metadata_blocks
        WHERE (block, key) = ($1 >> 6, $2) AND get_byte(places, ($1 & 63)::int) > 0 OFFSET 0) packed (value)
    UNION ALL SELECT value, text, number FROM metadata WHERE did = $1 AND key || '' = $2
$$;

-- Of the DIDs from the first id to the last.
CREATE FUNCTION metadata_between(bigint, bigint) RETURNS TABLE (did bigint, key text, value jsonb) LANGUAGE sql STABLE AS $$
    SELECT did, key, value FROM metadata WHERE did BETWEEN $1 AND $2
    UNION ALL SELECT (block << 6) + n, key, value_in(places, vals, n) FROM metadata_blocks, generate_series(0, 63) n
    WHERE block BETWEEN $1 >> 6 AND $2 >> 6 AND get_byte(places, n) > 0 AND (block << 6) + n BETWEEN $1 AND $2
$$;

CREATE FUNCTION key_in_use(text) RETURNS boolean LANGUAGE sql STABLE
RETURN coalesce((SELECT true FROM metadata WHERE key = $1 ORDER BY text LIMIT 1),
    (SELECT true FROM metadata_blocks WHERE key = $1 AND least_text IS NOT NULL ORDER BY least_text LIMIT 1), false);

CREATE FUNCTION made_in_rucio(bigint) RETURNS TABLE (created_at timestamptz) LANGUAGE sql STABLE AS $$
    SELECT coalesce((SELECT dates[($1 & 63) + 1] FROM imported_dates WHERE block = $1 >> 6),
        (SELECT created_at FROM imported_dids WHERE did = $1))
$$;
