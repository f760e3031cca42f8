-- name: drop
DELETE FROM tasks WHERE id = ANY($1::bigint[]);

-- name: hold_tasks
SELECT id, files FROM tasks WHERE id = ANY($1::bigint[]) ORDER BY id FOR UPDATE;

-- name: note_recall
UPDATE tasks SET recall = jsonb_build_array($2::int, $3::text) WHERE id = ANY($1::bigint[]);

-- name: note_cut
UPDATE tasks SET found_cut_by = ($1::bigint || array_remove(found_cut_by, $1))[:20]
WHERE id = ANY(ARRAY(SELECT id FROM tasks WHERE id = ANY($2::bigint[]) ORDER BY id FOR NO KEY UPDATE))
RETURNING id, cardinality(found_cut_by);
