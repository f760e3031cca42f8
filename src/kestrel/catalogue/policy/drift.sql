-- name: oldest
SELECT id, next_rule, store, tape, attributes FROM drifts ORDER BY id LIMIT 20;

-- name: end_of_page
SELECT id FROM rules WHERE id >= $1 ORDER BY id OFFSET $2 LIMIT 1;

-- name: rules_at
SELECT id, clauses, weight, stores FROM rules
WHERE id >= $2 AND id < coalesce($3, 9223372036854775807) AND ended IS NOT TRUE AND (stores IS NULL OR $1 = ANY(stores));

-- name: advance
UPDATE drifts SET next_rule = greatest(next_rule, $2) WHERE id = $1;

-- name: finish
DELETE FROM drifts WHERE id = $1;
