-- name: oldest
SELECT id, next_rule, store, tape, attributes FROM drifts ORDER BY id LIMIT 20;

-- name: rules_at
-- Those that have chosen the store, those that choose for each dataset or file, and those that have moved.
-- The page may have ended ones.
SELECT id, ended, clauses, weight, stores, moves FROM rules WHERE id = ANY(ARRAY(
    (SELECT rule FROM store_rules WHERE store = $1 AND rule >= $2 ORDER BY rule LIMIT $3)
    UNION (SELECT id FROM rules WHERE stores IS NULL AND id >= $2 ORDER BY id LIMIT $3)
    UNION (SELECT id FROM rules WHERE moves IS NOT NULL AND id >= $2 ORDER BY id LIMIT $3) ORDER BY 1 LIMIT $3))
ORDER BY id;

-- name: advance
UPDATE drifts SET next_rule = greatest(next_rule, $2) WHERE id = $1;

-- name: finish
DELETE FROM drifts WHERE id = $1;

-- name: not_ok
SELECT id FROM rules WHERE id = ANY($1::bigint[]) AND announced || '' <> 'OK';
