-- name: budgets
-- One statement, so that a reservation turning into locks is seen on exactly one side. If every limit covers every
-- store, the account's totals will do, and are put down to the store $3.
SELECT a.id, a.name, coalesce(own.limits, '{}'),
    ARRAY(SELECT (coalesce(store, $3::int), sum(bytes)::bigint) FROM charges_of(a.id, own.whole, $2)
          GROUP BY coalesce(store, $3::int)),
    ARRAY(SELECT (coalesce(store, $3::int), sum(bytes)::bigint) FROM held_by(a.id, own.whole) WHERE own.finite AND NOT $2
          GROUP BY coalesce(store, $3::int)),
    ARRAY(SELECT (part, sum(bytes)::bigint) FROM counters WHERE kind = 'spare' AND subject = a.id AND own.finite AND NOT $2
          GROUP BY part)
FROM accounts a,
    LATERAL (SELECT array_agg((expression, bytes)) AS limits, bool_and(expression = '*') AS whole, count(bytes) > 0 AS finite
             FROM limits WHERE account = a.id) own
WHERE a.id = ANY($1::int[]);

-- name: reserve
INSERT INTO reservations (rule, store, account, bytes, counted)
SELECT rule, store, account, bytes, counted::pg_snapshot
FROM unnest($1::bigint[], $2::int[], $3::int[], $4::bigint[], $5::text[]) new (rule, store, account, bytes, counted);

-- name: reserved
-- The reservations of the rules $1. For those in $2, also what they counted, and who wrote the memberships of the
-- files $3 and the links above the datasets $4. Those rows are never updated, so their xmin tells when they joined.
WITH own AS MATERIALIZED (SELECT * FROM reservations WHERE rule = ANY($1::bigint[])),
plans AS MATERIALIZED (
    SELECT DISTINCT ON (rule) rule, counted, made_by FROM own WHERE rule = ANY($2::bigint[]) AND counted IS NOT NULL),
span AS MATERIALIZED (
    SELECT min(pg_snapshot_xmin(counted))::text::bigint AS since, pg_snapshot_xmax(pg_current_snapshot())::text::bigint AS upto
    FROM plans HAVING count(*) > 0)
SELECT ARRAY(SELECT (rule, store, bytes) FROM own),
    ARRAY(SELECT (rule, pg_snapshot_xmax(counted), ARRAY(SELECT pg_snapshot_xip(counted)::text::bigint), made_by,
                  (SELECT did_writer(r.did, since, upto) FROM rules r WHERE r.id = rule))
          FROM plans, span),
    ARRAY(SELECT (file, dataset, writer) FROM span,
              membership_writers($3::bigint[], since, upto)),
    ARRAY(SELECT (child, parent, writer) FROM span,
              LATERAL (SELECT child, parent, recent_writer(xmin, since, upto) AS writer FROM links
                       WHERE child = ANY(ARRAY(SELECT DISTINCT ancestor FROM above($4::bigint[]))) OFFSET 0) l);

-- name: draw
UPDATE reservations r SET bytes = r.bytes - drawn.bytes
FROM unnest($1::bigint[], $2::int[], $3::bigint[]) drawn (rule, store, bytes)
WHERE (r.rule, r.store) = (drawn.rule, drawn.store) AND r.bytes >= drawn.bytes RETURNING r.account, r.store, drawn.bytes;

-- name: cancel
DELETE FROM reservations WHERE rule = ANY($1::bigint[]) RETURNING store, bytes, counted::text;

-- name: drop_runs
DELETE FROM placements WHERE rule = $1 AND NOT EXISTS (SELECT FROM collections WHERE id = dataset);

-- name: count_anew
UPDATE reservations SET counted = pg_current_snapshot(), made_by = pg_current_xact_id() WHERE counted IS NOT NULL;
