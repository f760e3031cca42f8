-- name: position
-- It skips ids that are not in use, such as those below the cell's own.
SELECT coalesce((SELECT min(file) - 1 FROM file_states WHERE file > after_file), after_file),
    coalesce((SELECT max(file) FROM file_states), 0), moved_at, catalogue_now() FROM scrubber FOR UPDATE SKIP LOCKED;

-- name: old_replicas
SELECT store, file, (SELECT bytes FROM dids WHERE id = r.file) FROM replicas r
WHERE file > $1 AND file <= $2 AND state = 'available' AND coalesce(read_at, verified_at) < $3
ORDER BY read_at NULLS FIRST;

-- name: not_behind
SELECT s.id FROM unnest($1::int[]) s (id) WHERE NOT EXISTS (
    SELECT FROM tasks WHERE job IN ('check', 'probe') AND store = s.id AND holder IS NULL OFFSET $2);

-- name: move
UPDATE scrubber SET after_file = $1, moved_at = catalogue_now();

-- name: elsewhere
SELECT store, files FROM stored_elsewhere WHERE store = ANY($1::int[]);
