-- name: limits
SELECT account, expression, bytes FROM limits WHERE bytes IS NOT NULL;

-- name: terms
SELECT payer, expression, stores, whole, cells FROM allowances;

-- name: allowances
SELECT payer, expression, stores, whole, cells, bytes, drawn_by(payer, stores, true) FROM allowances
WHERE $1::int[] IS NULL OR payer = ANY($1);
