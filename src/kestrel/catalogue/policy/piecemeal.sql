-- name: totals
-- Of all its locks, and of those with the status $2.
SELECT coalesce(sum(files), 0)::bigint, coalesce(sum(bytes), 0)::bigint,
    coalesce(sum(files) FILTER (WHERE part = $2), 0)::bigint, coalesce(sum(bytes) FILTER (WHERE part = $2), 0)::bigint,
    EXISTS (SELECT FROM pending WHERE rule = $1)
FROM counters WHERE kind = 'rule' AND subject = $1;

-- name: unplace
DELETE FROM placements p USING unnest($1::bigint[], $2::bigint[], $3::text[]) old (rule, dataset, stores)
WHERE (p.rule, p.dataset, p.stores) = (old.rule, old.dataset, old.stores::int[]);

-- name: drop_unmet
DELETE FROM placements WHERE rule = $1 AND NOT (stores <@ $2::int[] AND cardinality(stores) <= $3);
