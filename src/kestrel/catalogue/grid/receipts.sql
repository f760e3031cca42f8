-- name: left
SELECT coalesce(extract(epoch FROM reached_until - catalogue_clock()), 0)::float8 FROM clock;

-- name: spill_early
SELECT set_config('work_mem', '64kB', true), set_config('temp_tablespaces', '', true);

-- name: spill
-- A megabyte, beside the tables.
SELECT count(*) FROM unnest(array_fill(repeat('.', 1000), ARRAY[1000]));

-- name: note
SELECT note_receipt();
