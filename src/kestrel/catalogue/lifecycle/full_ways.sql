-- name: note
UPDATE tasks SET error = $2, blamed = $3, attempts = least(attempts + 1, $4), excused_attempts = least(attempts + 1, $4)
WHERE id = $1 RETURNING attempts;

-- name: clear
UPDATE tasks SET error = NULL, blamed = NULL, attempts = 0, excused_attempts = 0
WHERE id = ANY($1::bigint[]) AND strpos(error, $2) > 0 RETURNING rule;

-- name: hops
SELECT DISTINCT store, sources, (SELECT nullif(source_expression, '') FROM rules WHERE id = $1)
FROM tasks WHERE rule = $1 AND job::text = 'copy' AND attempts < $2;
