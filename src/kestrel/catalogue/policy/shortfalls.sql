-- name: short_rules
-- Room that came and went between two looks is never seen, so each rule is also tried at doubling intervals.
SELECT *, EXISTS (SELECT FROM pending p WHERE p.rule = r.id) AS walking,
    (SELECT coalesce(sum(bytes), 0)::bigint FROM counters WHERE kind = 'rule' AND subject = r.id AND part = $1) AS unplaced,
    now() - updated_at > least(greatest(updated_at - stuck_since, '1 min'), '6 hours') AS rested
FROM rules r WHERE shortfall IS NOT NULL;
