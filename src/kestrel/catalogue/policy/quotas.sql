-- name: budgets
-- One statement, so that a reservation turning into locks is seen on exactly one side. If every limit covers every
-- store, the account's totals will do, and are put down to the store $3.
SELECT a.id, a.name, coalesce(own.limits, '{}'),
    ARRAY(SELECT (store, sum(bytes)::bigint) FROM (
              SELECT $3::int AS store, bytes FROM counters
                  WHERE own.whole AND kind = 'charged' AND subject = a.id AND (part = 0 OR $2::boolean)
              UNION ALL SELECT part, bytes FROM counters WHERE NOT own.whole AND kind = 'usage' AND subject = a.id
              UNION ALL SELECT part, bytes FROM counters
                  WHERE NOT own.whole AND kind IN ('held', 'fresh') AND subject = a.id AND $2
              UNION ALL SELECT store, bytes FROM reservations WHERE account = a.id) charges
          GROUP BY store)
FROM accounts a,
    LATERAL (SELECT array_agg((expression, bytes)) AS limits, bool_and(expression = '*') AS whole
             FROM limits WHERE account = a.id) own
WHERE a.id = ANY($1::int[]);

-- name: reserve
INSERT INTO reservations (rule, store, account, bytes)
SELECT * FROM unnest($1::bigint[], $2::int[], $3::int[], $4::bigint[]);

-- name: reserved
SELECT rule, store, bytes FROM reservations WHERE rule = ANY($1::bigint[]);

-- name: draw
UPDATE reservations r SET bytes = r.bytes - drawn.bytes
FROM unnest($1::bigint[], $2::int[], $3::bigint[]) drawn (rule, store, bytes)
WHERE (r.rule, r.store) = (drawn.rule, drawn.store) AND r.bytes >= drawn.bytes RETURNING r.rule;

-- name: cancel
DELETE FROM reservations WHERE rule = ANY($1::bigint[]) RETURNING store, bytes;
