-- name: wordings
-- Each once, without reading the many rules that may share it.
WITH RECURSIVE found (digest, clauses) AS (
    SELECT '', NULL::jsonb
    UNION ALL SELECT following.* FROM found, LATERAL (
        SELECT md5(clauses::text), clauses FROM rules WHERE md5(clauses::text) > found.digest AND NOT ended
            AND (stores IS NULL OR cardinality(stores) < (clauses -> 0 ->> 'copies')::int OR jsonb_array_length(clauses) > 1)
        ORDER BY md5(clauses::text) LIMIT 1) following)
SELECT digest, clauses FROM found WHERE clauses IS NOT NULL;

-- name: rules
SELECT r.id, r.uuid, r.did, (SELECT scope || ':' || name FROM dids WHERE id = r.did)
FROM unnest($1::text[]) digest, LATERAL (
    SELECT * FROM rules WHERE md5(clauses::text) = digest AND NOT ended
        AND (stores IS NULL OR cardinality(stores) < (clauses -> 0 ->> 'copies')::int OR jsonb_array_length(clauses) > 1)
    ORDER BY md5(clauses::text), id LIMIT $2) r
LIMIT $2;
