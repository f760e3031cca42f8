-- name: drop
DELETE FROM tasks WHERE id = ANY($1::bigint[]);

-- name: hold_tasks
SELECT id, files FROM tasks WHERE id = ANY($1::bigint[]) ORDER BY id FOR UPDATE;

-- name: note_recall
UPDATE tasks SET recall = jsonb_build_array($2::int, $3::text) WHERE id = ANY($1::bigint[]);

-- name: note_cut
UPDATE tasks t SET (found_cut_by, cut_files) = (
    SELECT array_agg(mover), array_agg(file) FROM (
        SELECT * FROM unnest(t.found_cut_by, t.cut_files)
        UNION SELECT $1::bigint, file FROM unnest($2::bigint[], $3::bigint[]) new (task, file) WHERE task = t.id
    ) cuts (mover, file) WHERE file = ANY(t.files))
WHERE id = ANY(ARRAY(SELECT id FROM tasks WHERE id = ANY($2::bigint[]) ORDER BY id FOR NO KEY UPDATE))
RETURNING id, coalesce(cut_files, '{}');
