-- name: limits
SELECT account, expression, bytes FROM limits WHERE bytes IS NOT NULL;

-- name: terms
SELECT payer, expression, stores, whole, cells, provisional FROM allowances;

-- name: allowances
SELECT payer, expression, stores, whole, cells, provisional, bytes, drawn_by(payer, stores, true) FROM allowances
WHERE $1::int[] IS NULL OR payer = ANY($1);
