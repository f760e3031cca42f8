-- name: roll
WITH alive AS (
    SELECT ARRAY(SELECT id FROM workers WHERE role = 'mover' AND seen_at > catalogue_now() - make_interval(secs => $2)) AS movers)
SELECT movers, ours, leased, ARRAY(
    SELECT ARRAY[store, sum(slots)::int] FROM loans WHERE store > 0 AND mover <> $1 AND mover = ANY(movers) GROUP BY store) AS lent
FROM alive, LATERAL (
    SELECT coalesce(array_agg(ARRAY[store, coalesce(array_position(helpers, $1::bigint), 0), cardinality(helpers) + 1])
            FILTER (WHERE mover = $1::bigint OR $1 = ANY(helpers)), '{}') AS ours,
        count(*) FILTER (WHERE mover = ANY(movers) AND helpers <@ movers) AS leased
    FROM leases WHERE store > 0) l;

-- name: everything
SELECT store, mover, load, helpers FROM leases ORDER BY store;

-- name: set_helpers
UPDATE leases SET load = load * (cardinality(helpers) + 1) / (cardinality($3::bigint[]) + 1), helpers = $3
WHERE store = $1 AND mover = $2;

-- name: hand_over
WITH change AS (SELECT * FROM unnest($1::int[], $2::bigint[], $3::bigint[]) c (store, holder, successor)),
first AS (
    INSERT INTO leases SELECT store, successor FROM change JOIN stores ON id = store WHERE holder IS NULL
    ON CONFLICT DO NOTHING)
UPDATE leases l SET mover = successor, helpers = '{}' FROM change c WHERE l.store = c.store AND l.mover = c.holder;

-- name: publish_loads
UPDATE leases l SET load = new.load FROM unnest($1::bigint[], $2::int[], $3::real[]) new (mover, store, load)
WHERE l.store = new.store AND l.mover = new.mover;

-- name: held
SELECT store, coalesce(array_position(helpers, $1::bigint), 0), cardinality(helpers) + 1 FROM leases
WHERE store = ANY($2::int[]) AND (mover = $1 OR $1 = ANY(helpers));

-- name: repay
DELETE FROM loans WHERE store > 0 AND (mover = $1 OR mover <> ALL($2::bigint[]))
RETURNING store, mover, slots, wanted, extract(epoch FROM catalogue_now() - since)::float8;

-- name: loans
SELECT store, mover, slots, wanted, extract(epoch FROM catalogue_now() - since)::float8 FROM loans WHERE store = ANY($1::int[]);

-- name: lend
INSERT INTO loans SELECT store, mover, slots, wanted, catalogue_now() - make_interval(secs => age)
FROM unnest($1::int[], $2::bigint[], $3::int[], $4::int[], $5::float8[]) new (store, mover, slots, wanted, age);
