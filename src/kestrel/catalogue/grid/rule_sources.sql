-- name: expressions
-- Each once, without reading the many rules that may share it.
WITH RECURSIVE found (digest, expression) AS (
    SELECT '', NULL
    UNION ALL SELECT following.* FROM found, LATERAL (
        SELECT md5(source_expression), source_expression FROM rules
        WHERE source_expression IS NOT NULL AND NOT ended AND md5(source_expression) > found.digest
        ORDER BY md5(source_expression) LIMIT 1) following)
SELECT expression FROM found WHERE expression IS NOT NULL;

-- name: rules
SELECT id, uuid FROM rules WHERE source_expression IS NOT NULL AND NOT ended AND md5(source_expression) = md5($1)
ORDER BY md5(source_expression), id LIMIT $2;

-- name: of_subscriptions
SELECT s.id, a.name, s.name, n - 1, rule ->> 'source_replica_expression'
FROM subscriptions s JOIN accounts a ON a.id = s.account, jsonb_array_elements(s.rules) WITH ORDINALITY each (rule, n)
WHERE rule ->> 'source_replica_expression' <> '' AND coalesce(s.expires_at > now(), true) ORDER BY s.id, n;

-- name: set_of_subscription
UPDATE subscriptions SET rules = jsonb_set(rules, ARRAY[$2::int::text, 'source_replica_expression'], to_jsonb($4::text)),
    updated_at = now()
WHERE id = $1 AND rules -> $2::int ->> 'source_replica_expression' = $3;
