-- name: of_scope
SELECT id, name FROM page_of_names($1, $2, $3) ORDER BY name;

-- name: without_order
SELECT id FROM unnest($1::bigint[]) id WHERE (SELECT true FROM erasures WHERE did = id) IS NULL;

-- name: without_origin
SELECT id FROM unnest($1::bigint[]) id WHERE (SELECT true FROM scratch_origins WHERE file = id) IS NULL;

-- name: schedule
INSERT INTO erasures (did, account, giver, person, cause, held_at, stage, due)
SELECT did, owner, owner, 'scratch policy', 'held', store, 'scheduled', catalogue_now() + wait
FROM unnest($1::bigint[], $2::int[], $3::int[], $4::interval[]) new (did, owner, store, wait)
ON CONFLICT DO NOTHING RETURNING did, due;

-- name: orders
-- The last column is the notice that was given, while that runs.
SELECT did, serial, CASE WHEN stage::text = 'scheduled' THEN due - asked_at END
FROM erasures WHERE person = 'scratch policy' AND did > $1 AND cause = 'held' AND stage::text <> 'final'
ORDER BY did LIMIT $2;

-- name: orders_on
SELECT did, serial FROM erasures WHERE did = ANY($1::bigint[]) AND person = 'scratch policy' AND cause = 'held';
