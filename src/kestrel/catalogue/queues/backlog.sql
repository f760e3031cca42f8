-- name: arrivals
WITH seen AS MATERIALIZED (SELECT coalesce($2::text::pg_snapshot, pg_current_snapshot()) AS snapshot)
SELECT arrived.*, (SELECT pg_current_snapshot()::text) AS snapshot FROM (SELECT) always LEFT JOIN (
    SELECT * FROM tickets WHERE store = ANY($1::int[]) AND written >= (SELECT pg_snapshot_xmax(snapshot) FROM seen)
    UNION ALL
    SELECT * FROM tickets WHERE store = ANY($1::int[]) AND written = ANY(ARRAY(SELECT pg_snapshot_xip(snapshot) FROM seen))
) arrived ON true;

-- name: survey
SELECT * FROM tickets WHERE store = ANY($1::int[]) AND (store, written, id) > ($2::int, $3::xid8, $4::bigint)
ORDER BY store, written, id LIMIT $5;

-- name: files
SELECT id, files FROM tasks WHERE id = ANY($1::bigint[]);

-- name: standings
SELECT id, account, a.share, activity, priority, source_expression, ended,
    date_part('epoch', created_at), paused, a.name, a.admin
FROM rules r, LATERAL (SELECT share, name, admin FROM accounts WHERE id = r.account OFFSET 0) a WHERE id = ANY($1::bigint[])
UNION ALL  -- See `guard_rule`.
SELECT -id, id, share, 'Guard copies', 3, NULL, false, 0, false, name, true FROM accounts
WHERE id = ANY(ARRAY(SELECT -rule FROM unnest($1) rule WHERE rule < 0));
