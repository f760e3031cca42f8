-- name: take
INSERT INTO audit_chores AS c VALUES ($1, $2, $3) ON CONFLICT (chore, store) DO UPDATE SET worker = $3
WHERE c.worker = $3 OR NOT EXISTS (SELECT FROM workers WHERE id = c.worker) RETURNING true;

-- name: keep_only
DELETE FROM audit_chores WHERE chore = $1 AND store <> ALL($2::int[]) AND worker = $3;
