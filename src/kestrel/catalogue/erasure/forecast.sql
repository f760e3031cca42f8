-- name: emptying
SELECT file, dataset, (SELECT scope || ':' || name FROM did(dataset)) FROM datasets_of_all($1::bigint[]) WHERE (SELECT stage FROM erasures WHERE did = dataset) = 'final';

-- name: any_order
SELECT coalesce((SELECT min(did) FROM erasures), (SELECT did FROM rules WHERE erases AND NOT ended ORDER BY account, did LIMIT 1));

-- name: ordered_near
-- Those with an order, or in a dataset that has one.
SELECT id FROM unnest($1::bigint[]) asked (id) WHERE EXISTS (
    SELECT FROM unnest(asked.id || ARRAY(SELECT dataset FROM datasets_of(asked.id))) near (id)
    WHERE EXISTS (SELECT FROM erasures WHERE did = near.id OFFSET 0)
        OR EXISTS (SELECT FROM rules WHERE did = near.id AND NOT ended AND erases IS TRUE OFFSET 0));

-- name: by_members
-- This and the next give collections, each with a DID beneath it that has an order. A row of nulls says that $2 was too few.
WITH below AS (SELECT top, did FROM unnest($1::bigint[]) top, beneath(top)),
members AS MATERIALIZED (
    SELECT top, own.did FROM below,
        LATERAL (SELECT below.did WHERE below.did <> top UNION ALL (SELECT file FROM members(below.did) LIMIT $2)) own
    LIMIT $2)
SELECT top, did FROM members
WHERE EXISTS (SELECT FROM erasures WHERE did = members.did OFFSET 0)
    OR EXISTS (SELECT FROM rules WHERE did = members.did AND NOT ended AND erases IS TRUE OFFSET 0)
UNION ALL SELECT NULL, NULL FROM members HAVING count(*) = $2;

-- name: by_orders
WITH given AS MATERIALIZED (
    SELECT did FROM erasures UNION ALL (SELECT did FROM rules WHERE erases AND NOT ended ORDER BY account, did LIMIT $2) LIMIT $2)
SELECT ancestor, given.did FROM given,
    LATERAL (SELECT given.did || ARRAY(SELECT dataset FROM datasets_of(given.did)) AS near OFFSET 0) own, above(near)
WHERE ancestor = ANY($1::bigint[]) AND ancestor <> given.did
UNION ALL SELECT NULL, NULL FROM given HAVING count(*) = $2;

-- name: page_of_rules
SELECT account, did FROM rules WHERE erases AND NOT ended AND (account, did) > ($1::int, $2::bigint) ORDER BY account, did LIMIT $3;

-- name: page_of_erasures
SELECT did FROM erasures WHERE did > $1 ORDER BY did LIMIT $2;

-- name: among
-- Those of $1 that lie beneath $2.
SELECT DISTINCT given.did FROM unnest($1::bigint[]) given (did),
    LATERAL (SELECT given.did || ARRAY(SELECT dataset FROM datasets_of(given.did)) AS near OFFSET 0) own, above(near)
WHERE ancestor = $2 AND ancestor <> given.did;

-- name: unruled_files
-- Up to $2 files of the datasets beneath $1 that no rule covers.
SELECT file FROM beneath($1) below, LATERAL (SELECT file FROM members(below.did) LIMIT $2) own
WHERE NOT EXISTS (SELECT FROM above(ARRAY[below.did]) up JOIN rules r ON r.did = up.ancestor AND NOT r.ended) LIMIT $2;
