-- name: budgets
-- One statement, so that a reservation turning into locks is seen on exactly one side.
SELECT a.id, a.name, ARRAY(SELECT (expression, bytes) FROM limits WHERE account = a.id),
    ARRAY(SELECT (store, sum(bytes)::bigint) FROM (
              SELECT part AS store, bytes FROM counters WHERE kind = 'usage' AND subject = a.id
              UNION ALL SELECT part, bytes FROM counters WHERE kind = 'held' AND subject = a.id AND $2
              UNION ALL SELECT store, bytes FROM reservations WHERE account = a.id) charges
          GROUP BY store)
FROM accounts a WHERE a.id = ANY($1::int[]);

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
