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

-- name: short_beside_rivals
-- The reworded rules that choose once for all their data and lack a store, with those that unlike rules have chosen.
SELECT own.id, own.uuid, own.did, (SELECT scope || ':' || name FROM dids WHERE id = own.did), own.clauses, (
    SELECT array_agg(DISTINCT store) FROM above(ARRAY(SELECT did FROM beneath(own.did))) up,
        LATERAL (SELECT * FROM rules WHERE did = up.ancestor AND NOT ended OFFSET 0) r,
        unnest(coalesce(r.stores, (SELECT stores FROM placements p
                                   WHERE r.grouping = 'DATASET' AND (p.rule, p.dataset) = (r.id, up.did)))) store
    WHERE r.clauses <> own.clauses)
FROM unnest($1::text[]) digest, LATERAL (
    SELECT * FROM rules WHERE md5(clauses::text) = digest AND NOT ended
        AND (stores IS NULL OR cardinality(stores) < (clauses -> 0 ->> 'copies')::int OR jsonb_array_length(clauses) > 1)
    OFFSET 0) own
WHERE own.redirected
    AND cardinality(own.stores) < (SELECT sum((one ->> 'copies')::int) FROM jsonb_array_elements(own.clauses) one)
ORDER BY own.id;
