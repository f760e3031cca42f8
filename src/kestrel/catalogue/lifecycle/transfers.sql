-- name: drop
DELETE FROM tasks WHERE id = ANY($1::bigint[]);

-- name: hold_tasks
SELECT id, files FROM tasks WHERE id = ANY($1::bigint[]) ORDER BY id FOR UPDATE;

-- name: note_recall
UPDATE tasks SET recall = jsonb_build_array($2::int, $3::text) WHERE id = ANY($1::bigint[]);
