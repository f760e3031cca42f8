-- name: forget_marker
UPDATE stores SET marker = NULL, marked_at = '{}', unmarked = '{}' WHERE id = $1;

-- name: neighbours
SELECT file FROM replicas_at($1, $2, $3) WHERE state = 'available' ORDER BY random() LIMIT $4;
