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

-- name: without_locks
SELECT id FROM unnest($1::bigint[]) id
WHERE (SELECT coalesce(sum(files), 0) FROM counters WHERE kind = 'rule' AND subject = id) = 0;

-- name: others_above
-- The other rules on these collections or above them, but for those that have left store $3 in its drain.
-- With $4, only those that a drain has reworded and that have no locks.
SELECT DISTINCT r.clauses, r.redirected, coalesce(r.stores, (
    SELECT stores FROM placements p WHERE r.grouping = 'DATASET' AND (p.rule, p.dataset) = (r.id, up.did)))
FROM above($1::bigint[]) up, LATERAL (SELECT * FROM rules WHERE did = up.ancestor AND NOT ended OFFSET 0) r
WHERE r.id <> $2
    AND (NOT $4 OR r.redirected AND (SELECT coalesce(sum(files), 0) FROM counters WHERE kind = 'rule' AND subject = r.id) = 0)
    AND (SELECT true FROM drained_rules JOIN drains USING (store, began) WHERE rule = r.id AND store = $3 LIMIT 1) IS NULL;
