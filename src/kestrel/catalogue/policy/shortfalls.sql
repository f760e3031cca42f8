-- name: short_accounts
-- Room that came and went between two looks is never seen, so each rule is also tried at doubling intervals.
SELECT account, array_agg(id) FILTER (WHERE rested AND NOT walking) AS rested, sum(id) FILTER (WHERE NOT walking), sum(unplaced)
FROM (SELECT account, id, EXISTS (SELECT FROM pending p WHERE p.rule = r.id) AS walking,
          (SELECT sum(bytes) FROM counters WHERE kind = 'rule' AND subject = r.id AND part = $1) AS unplaced,
          catalogue_now() - updated_at > least(greatest(updated_at - stuck_since, '1 min'), '6 hours') AS rested
      FROM rules r WHERE shortfall IS NOT NULL OFFSET 0) short
GROUP BY account;

-- name: short_rules
-- The sum keeps the plan off the index of accounts, which has all their rules.
SELECT *, EXISTS (SELECT FROM pending p WHERE p.rule = r.id) AS walking,
    (SELECT coalesce(sum(bytes), 0)::bigint FROM counters WHERE kind = 'rule' AND subject = r.id AND part = $1) AS unplaced
FROM rules r WHERE shortfall IS NOT NULL AND account + 0 IN (SELECT unnest($2::int[]));
