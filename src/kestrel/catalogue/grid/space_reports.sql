-- name: on_disk
SELECT subject, sum(bytes)::bigint FROM counters
WHERE kind = 'stored' AND subject = ANY($1::bigint[]) AND part = ANY($2::int[]) GROUP BY subject;

-- name: note
UPDATE stores SET reported_capacity = $2, reported_at = $3, report_problem = $4, report_stamp = $5 WHERE id = $1;

-- name: add_adopted
UPDATE stores SET reported_capacity = reported_capacity + $3 WHERE id = $1 AND reported_at = $2;
