-- name: forget_marker
UPDATE stores SET marker = NULL, marked_at = '{}', unmarked = '{}' WHERE id = $1;

-- name: erased
SELECT scope, name FROM unnest($1::text[], $2::text[]) wanted (scope, name) JOIN dids USING (scope, name)
WHERE state <> 'abandoned' AND state = 'erased' AND kind = 'file';

-- name: neighbours
SELECT file FROM replicas_at($1, $2, $3) WHERE state = 'available' ORDER BY random() LIMIT $4;
