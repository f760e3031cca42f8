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
SELECT s.id, a.name, s.name, n - 1, rule, rule ->> 'source_replica_expression'
FROM subscriptions s JOIN accounts a ON a.id = s.account, jsonb_array_elements(s.rules) WITH ORDINALITY each (rule, n)
WHERE rule ->> 'source_replica_expression' <> '' AND coalesce(s.expires_at > catalogue_now(), true) ORDER BY s.id, n;

-- name: set_of_subscription
UPDATE subscriptions SET rules = jsonb_set(rules, ARRAY[$2::int::text, 'source_replica_expression'], to_jsonb($4::text)),
    updated_at = catalogue_now()
WHERE id = $1 AND rules -> $2::int ->> 'source_replica_expression' = $3;

-- name: of_erasures
-- Each source of the rules that an undo would bring back, with one of their erasures.
SELECT source, min(did) FROM (
    SELECT did, jsonb_path_query(ended, '$[*].terms.source_expression ? (@ != null)') #>> '{}' AS source FROM erasures
    WHERE ended @? '$[*].terms.source_expression ? (@ != null)') named
GROUP BY source;

-- name: name_of
SELECT scope || ':' || name FROM dids WHERE id = $1;

-- name: set_of_erasures
UPDATE erasures e SET ended = (
    SELECT jsonb_agg(CASE WHEN rule #>> '{terms,source_expression}' = $1
                          THEN jsonb_set(rule, '{terms,source_expression}', to_jsonb($2::text)) ELSE rule END ORDER BY n)
    FROM jsonb_array_elements(e.ended) WITH ORDINALITY old (rule, n))
WHERE did = ANY(ARRAY(
    SELECT did FROM erasures WHERE ended @? '$[*].terms.source_expression ? (@ != null)'
        AND ended @> jsonb_build_array(jsonb_build_object('terms', jsonb_build_object('source_expression', $1::text)))
    ORDER BY did LIMIT $3 FOR NO KEY UPDATE SKIP LOCKED));
