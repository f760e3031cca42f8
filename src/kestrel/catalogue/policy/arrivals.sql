-- name: covering
-- The live rules above the DIDs in $1: all of those above the DIDs in $2, and otherwise only those in $3.
WITH up AS MATERIALIZED (SELECT * FROM above($1::bigint[])),
found AS (
    SELECT up.did, r.id AS rule, r.stores IS NULL AND r.grouping = 'DATASET' AS by_dataset
    FROM up JOIN rules r ON r.did = up.ancestor AND NOT r.ended
    WHERE up.did IN (SELECT unnest($2::bigint[])) OR r.id IN (SELECT unnest($3::bigint[])))
SELECT r.*, covered FROM (
    SELECT rule, array_agg((did, (SELECT stores FROM placements p
                                  WHERE by_dataset AND (p.rule, p.dataset) = (found.rule, found.did)))) AS covered
    FROM found GROUP BY rule) c
JOIN rules r ON r.id = c.rule;
