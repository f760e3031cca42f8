-- name: repay
-- Also gives the slots of each other holder, and whether this one had any.
WITH repaid AS (DELETE FROM scratch_loans WHERE store = ANY($1::int[]) AND (holder = $2 OR until < catalogue_now()))
SELECT store, coalesce(array_agg(slots) FILTER (WHERE holder <> $2), '{}'), bool_or(holder = $2 AND slots > 0)
FROM scratch_loans WHERE store = ANY($1) AND until >= catalogue_now() GROUP BY store;

-- name: lend
INSERT INTO scratch_loans SELECT store, holder, slots, catalogue_now() + life
FROM unnest($1::int[], $2::bigint[], $3::int[], $4::interval[]) new (store, holder, slots, life);
