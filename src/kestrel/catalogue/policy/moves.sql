-- name: take
SELECT * FROM rules WHERE id = ANY($1::bigint[]) AND ended IS NOT TRUE ORDER BY id FOR NO KEY UPDATE;

-- name: put
UPDATE rules r SET moves = new.moves::jsonb FROM unnest($1::bigint[], $2::text[]) new (id, moves)
WHERE r.id = new.id AND r.id = ANY($1);

-- name: lacks_stores
SELECT EXISTS (SELECT FROM placements WHERE rule = $1 AND cardinality(stores) < $2);

-- name: due
SELECT id, (SELECT coalesce(min(source), 0) FROM moves WHERE rule = r.id AND state = 'due') FROM rules r
WHERE moves @> '[{"state": "due"}]' AND NOT ended AND id >> 48 = $3::int
    AND (SELECT true FROM set_aside WHERE step = $1 AND item > ARRAY[r.id] AND item < ARRAY[r.id + 1] LIMIT 1) IS NULL
ORDER BY id LIMIT $2;

-- name: chosen
-- Only its locks show what a rule has chosen file by file.
SELECT up.did, r.id AS rule, coalesce(r.stores, p.stores), p.chosen_at
FROM above($1::bigint[]) up
CROSS JOIN LATERAL (SELECT id, stores, grouping FROM rules WHERE did = up.ancestor AND NOT ended OFFSET 0) r
LEFT JOIN LATERAL (SELECT stores, coalesce(chosen_at, 'epoch') AS chosen_at FROM placements
                   WHERE (rule, dataset) = (r.id, up.did) OFFSET 0) p ON true
WHERE r.id <> $2 AND (r.stores IS NOT NULL OR r.grouping = 'DATASET') LIMIT $3;

-- name: by_id
SELECT * FROM rules WHERE id = ANY($1::bigint[]) AND ended IS NOT TRUE AND (moves IS NOT NULL OR NOT $2);

-- name: clashes
SELECT rule, dataset, store, tried FROM clashes WHERE rule = ANY($1::bigint[]) AND dataset = ANY($2::bigint[]);

-- name: try_clashes
WITH tried AS (UPDATE clashes SET tried = true WHERE rule = $1 AND NOT tried)
SELECT dataset, array_agg(store) FROM clashes WHERE rule = $1 GROUP BY dataset;

-- name: note_clashes
INSERT INTO clashes (rule, dataset, store) SELECT * FROM unnest($1::bigint[], $2::bigint[], $3::int[]) ON CONFLICT DO NOTHING;

-- name: forget_clashes
DELETE FROM clashes WHERE rule = ANY($1::bigint[]);

-- name: forget_clashes_at
DELETE FROM clashes WHERE rule = ANY($1::bigint[]) AND (rule, store) IN (SELECT * FROM unnest($1, $2::int[]));
