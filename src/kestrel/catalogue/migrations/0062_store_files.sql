-- From a store to its files. A transaction only adds one row to `store_changes`, and the expirer folds those into
-- `store_files`. `files_at` reads both, so its answer does not depend on how far the folding has come.

-- Bit n is set if the file `block * 512 + n` has a replica at the store, in any state.
CREATE TABLE store_files (
    block bigint NOT NULL,
    store integer NOT NULL,
    bits  bit(512) NOT NULL
) WITH (fillfactor = 90);

-- Files that gained their first replica at a store or, where its id is negated, lost their last.
-- The row is written under the files' holds, so the changes of one file are numbered in their order.
CREATE TABLE store_changes (
    id     bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    stores integer[] STORAGE EXTERNAL NOT NULL,
    files  bigint[] STORAGE EXTERNAL NOT NULL
) WITH (toast_tuple_target = 8160, autovacuum_vacuum_cost_delay = 0,
    autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 1000, vacuum_truncate = false);

CREATE FUNCTION bit_of(file bigint) RETURNS bit LANGUAGE sql IMMUTABLE RETURN B'1'::bit(512) >> (file & 511)::int;

INSERT INTO store_files SELECT file >> 9, store, bit_or(bit_of(file)) FROM replicas GROUP BY 2, 1 ORDER BY 2, 1;
ALTER TABLE store_files ADD PRIMARY KEY (store, block);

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

DROP FUNCTION replicas_at;
CREATE FUNCTION replicas_at(wanted integer, first_file bigint, last_file bigint) RETURNS SETOF replicas
LANGUAGE sql STABLE AS $$
    SELECT * FROM replicas WHERE file = ANY(ARRAY(SELECT * FROM files_at(wanted, first_file, last_file))) AND store = wanted
$$;
