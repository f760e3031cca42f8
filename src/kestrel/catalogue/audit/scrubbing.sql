-- name: position
-- It skips ids that are not in use, such as those below the cell's own.
SELECT coalesce((SELECT file - 1 FROM page_of_files(after_file, 1)), after_file),
    coalesce(last_file(), 0), moved_at, catalogue_now() FROM scrubber FOR UPDATE SKIP LOCKED;

-- name: old_replicas
SELECT store, file, (SELECT bytes FROM did(r.file)) FROM replicas_between($1::bigint + 1, $2) r
WHERE state = 'available' AND coalesce(read_at, verified_at) < $3
ORDER BY read_at NULLS FIRST;

-- name: not_behind
SELECT s.id FROM unnest($1::int[]) s (id) WHERE NOT EXISTS (
    SELECT FROM tasks WHERE job IN ('check', 'probe') AND store = s.id AND holder IS NULL OFFSET $2);

-- name: move
UPDATE scrubber SET after_file = $1, moved_at = catalogue_now();

-- name: elsewhere
SELECT store, files FROM stored_elsewhere WHERE store = ANY($1::int[]);
