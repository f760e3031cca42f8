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
-- With each wording: its rules that were worded since then, and perhaps those that are locked and had not gone to an
-- heir of store $5 before.
SELECT r.id, r.uuid, r.did, (SELECT scope || ':' || name FROM did(r.did))
FROM unnest($1::text[], $2::timestamptz[], $3::boolean[]) wanted (digest, since, if_locked), LATERAL (
    SELECT * FROM rules WHERE md5(clauses::text) = digest AND NOT ended
        AND (stores IS NULL OR cardinality(stores) < (clauses -> 0 ->> 'copies')::int OR jsonb_array_length(clauses) > 1)
        AND (coalesce(worded_at, created_at) >= since
            OR if_locked AND locked AND NOT EXISTS (SELECT FROM moves WHERE rule = rules.id AND source = $5 AND "to" <> '{}'))
    ORDER BY md5(clauses::text), id LIMIT $4) r
LIMIT $4;
