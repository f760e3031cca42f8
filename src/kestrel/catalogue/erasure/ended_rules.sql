-- name: keep_placements
INSERT INTO ended_placements SELECT r.did, r.uuid, p.dataset, p.stores FROM rules r JOIN placements p ON p.rule = r.id
WHERE r.id = ANY($1::bigint[]) AND p.rule = ANY($1) AND r.grouping = 'DATASET' AND p.dataset >> 48 = $3::int LIMIT $2;

-- name: placements
SELECT r.did, r.uuid, p.dataset, p.stores::text FROM rules r JOIN placements p ON p.rule = r.id
WHERE r.id = ANY($1::bigint[]) AND p.rule = ANY($1) AND r.grouping = 'DATASET' AND p.dataset >> 48 = $3::int LIMIT $2;

-- name: one_of_each_sort
-- Of the rules that have no number of tapes. An undo goes by the tapes $2 of all their choices, however many they are.
SELECT DISTINCT ON (p.rule, cardinality(p.stores), its.tapes) r.did, r.uuid, p.dataset, p.stores::text
FROM rules r JOIN placements p ON p.rule = r.id,
    LATERAL (SELECT ARRAY(SELECT store FROM unnest(p.stores) store WHERE store = ANY($2::int[]) ORDER BY 1)) its (tapes)
WHERE r.id = ANY($1::bigint[]) AND p.rule = ANY($1) AND r.grouping = 'DATASET' AND p.dataset >> 48 = $3::int;

-- name: add_placements
INSERT INTO ended_placements SELECT did, rule, dataset, stores::int[]
FROM unnest($1::bigint[], $2::uuid[], $3::bigint[], $4::text[]) new (did, rule, dataset, stores);

-- name: take_placements
-- But for those of rules that stay ended.
DELETE FROM ended_placements p WHERE did = ANY($1::bigint[]) AND NOT EXISTS (
    SELECT FROM erasures WHERE did = p.did AND ended @> jsonb_build_array(jsonb_build_object('uuid', p.rule)))
RETURNING rule, dataset, stores;

-- name: free_rule_ids
-- An ended rule's row lingers until its locks have gone.
WITH forgotten AS (DELETE FROM stated_rules WHERE uuid = ANY($1::uuid[]))
UPDATE rules SET uuid = gen_random_uuid() WHERE uuid = ANY($1::uuid[]) AND ended IS TRUE;

-- name: names
SELECT id, scope, name FROM live_dids($1::bigint[]);

-- name: regain
UPDATE rules r SET gained = was.gained FROM unnest($1::uuid[], $2::bigint[]) was (uuid, gained)
WHERE r.uuid = was.uuid AND r.uuid = ANY($1) AND r.ended IS NOT TRUE;

-- name: rearm
UPDATE rules r SET erases = true, order_giver = giver, order_person = person, order_serial = serial
FROM unnest($1::uuid[], $2::int[], $3::text[], $4::bigint[]) was (uuid, giver, person, serial)
WHERE r.uuid = was.uuid AND r.uuid = ANY($1) AND r.ended IS NOT TRUE RETURNING did;

-- name: offer
-- A subscription that was applied to existing data has passed over these collections while they were being erased.
INSERT INTO unmatched (did) SELECT id FROM collections WHERE id = ANY($1::bigint[]) AND EXISTS (SELECT FROM subscriptions WHERE walks > 0);
