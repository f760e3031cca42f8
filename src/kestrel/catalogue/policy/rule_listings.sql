-- name: on_did
SELECT * FROM (SELECT * FROM rules WHERE did = $1 AND NOT ended OFFSET 0) r WHERE id > $2 ORDER BY id LIMIT $3;

-- name: few_on
-- A DID has a row even if it has no rule, unless some wait for approval.
SELECT d.id AS subject, r.* FROM unnest($1::bigint[]) d (id)
LEFT JOIN LATERAL (SELECT * FROM rules WHERE did = d.id AND NOT ended LIMIT $2) r ON true
WHERE (SELECT true FROM rule_requests WHERE did = d.id LIMIT 1) IS NULL
ORDER BY r.id + 0;

-- name: covering
SELECT * FROM (
    SELECT r.* FROM (SELECT DISTINCT ancestor FROM above($1::bigint || ARRAY(SELECT dataset FROM datasets_of($1)))) up
    JOIN rules r ON r.did = up.ancestor AND NOT r.ended OFFSET 0) r
WHERE id > $2 ORDER BY id LIMIT $3;

-- name: subjects
SELECT id, scope, name, upper(kind::text) FROM dids_of($1::bigint[]);

-- name: locks
SELECT l.rule, l.file, l.store, coalesce(l.store = ANY(good.stores), false),
    CASE WHEN good.stores IS NULL THEN (SELECT state::text = 'registered' FROM did(l.file)) ELSE false END
FROM locks_of_all($1::bigint[]) l,
    LATERAL (SELECT array_agg(store) AS stores FROM replicas_of(l.file) WHERE state = 'available') good
WHERE l.rule + 0 = ANY($2::bigint[]) AND l.account <> 0;

-- name: failing
SELECT t.* FROM unnest($1::bigint[]) r (id), LATERAL (
    SELECT rule, store, files FROM tasks WHERE rule = r.id AND attempts > 0 AND attempts >= $2
    UNION ALL SELECT rule, store, files FROM hindered_tasks(r.id, $3, $4)) t;

-- name: placements
SELECT rule, stores FROM placements WHERE rule = ANY($1::bigint[]) AND dataset = $2;
