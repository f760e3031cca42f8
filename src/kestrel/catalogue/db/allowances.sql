-- name: lock
-- `Gate.ACCOUNT`. All the payer's charges wait, so a process that freezes must not keep it for as long as other locks.
SELECT pg_advisory_xact_lock(4, payer) FROM unnest($1::int[]) payer
WHERE (SELECT set_config('idle_in_transaction_session_timeout', '5s', true)) IS NOT NULL;

-- name: tight
-- Those that the commit would lock alone. They are locked with the borrowers, to keep one order.
SELECT payer FROM lacking_allowances($1, '[]', $2,
    current_setting('max_connections')::bigint + current_setting('max_prepared_transactions')::bigint);

-- name: lacking
SELECT payer, expression FROM lacking_allowances($1, $2, '{}', 1);

-- name: limits
SELECT account, expression, bytes FROM limits WHERE account = ANY($1::int[]) AND bytes IS NOT NULL;

-- name: balances
-- The allowance is NULL if it has lapsed.
SELECT drawn_by(payer, stores, true), drawn_by(payer, stores, false),
    (SELECT bytes FROM allowances a WHERE (a.payer, a.expression) = (c.payer, c.expression) AND a.whole <= c.whole
        AND a.stores IS NOT DISTINCT FROM c.stores AND a.cells = (SELECT count(*) FROM cells))
FROM ROWS FROM (jsonb_to_recordset($1) AS (payer integer, expression text, stores integer[], whole bigint))
    WITH ORDINALITY c (payer, expression, stores, whole, place)
ORDER BY place;

-- name: lent
SELECT payer, expression, stores, whole, bytes FROM unnest($1::int[], $2::text[]) asked (payer, expression)
JOIN allowances USING (payer, expression) WHERE cells = (SELECT count(*) FROM cells);

-- name: put
-- Unless they are lent anew ($2), they go on adding up to what they did.
INSERT INTO allowances AS a SELECT * FROM jsonb_populate_recordset(NULL::allowances, $1)
ON CONFLICT (payer, expression) DO UPDATE SET stores = excluded.stores, cells = excluded.cells, bytes = excluded.bytes,
    margin = excluded.margin, whole = CASE WHEN $2 THEN excluded.whole ELSE a.whole END,
    provisional = CASE WHEN $2 THEN excluded.provisional ELSE a.provisional END;

-- name: drop
DELETE FROM allowances a USING unnest($1::int[], $2::text[]) gone (payer, expression)
WHERE (a.payer, a.expression) = (gone.payer, gone.expression);
