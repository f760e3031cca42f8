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
