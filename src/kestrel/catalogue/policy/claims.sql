-- name: without_locks
SELECT id FROM unnest($1::bigint[]) id
WHERE (SELECT coalesce(sum(files), 0) FROM counters WHERE kind = 'rule' AND subject = id) = 0;

-- name: others_above
-- The other rules on these collections or above them, but for those that have left store $3 in its drain.
-- With $4, only those that have no locks.
SELECT DISTINCT r.clauses, r.redirected, coalesce(r.stores, (
    SELECT stores FROM placements p WHERE r.grouping = 'DATASET' AND (p.rule, p.dataset) = (r.id, up.did)))
FROM above($1::bigint[]) up, LATERAL (SELECT * FROM rules WHERE did = up.ancestor AND NOT ended OFFSET 0) r
WHERE r.id <> $2
    AND (NOT $4 OR (SELECT coalesce(sum(files), 0) FROM counters WHERE kind = 'rule' AND subject = r.id) = 0)
    AND (SELECT true FROM drained_rules JOIN drains USING (store, began) WHERE rule = r.id AND store = $3 LIMIT 1) IS NULL;
