-- name: any_left
SELECT EXISTS (SELECT FROM unrecorded);

-- name: take
-- It waits for another evaluator, so that neither goes on to a drain's rules before this is done.
SELECT did, dataset, after_file FROM unrecorded WHERE in_share(ARRAY[did, dataset], $1, $2)
ORDER BY did, dataset LIMIT 1 FOR UPDATE;

-- name: erasure
SELECT ended, (SELECT kind FROM dids WHERE id = $1) FROM erasures WHERE did = $1 FOR NO KEY UPDATE;

-- name: members
(SELECT file FROM contents WHERE dataset = $1 AND file > $2 ORDER BY dataset, file LIMIT $3)
UNION ALL SELECT id FROM dids WHERE id = $1 AND kind = 'file';

-- name: advance
UPDATE unrecorded SET after_file = $3 WHERE (did, dataset) = ($1, $2);

-- name: end
DELETE FROM unrecorded WHERE (did, dataset) = ($1, $2);

-- name: live
SELECT id FROM rules WHERE id = ANY($1::bigint[]) AND ended IS NOT TRUE;

-- name: note_locks
WITH known AS (INSERT INTO former_rules (rule, did) VALUES ($2, $1) ON CONFLICT DO NOTHING)
INSERT INTO former_locks SELECT file, $2, stores::int[] FROM unnest($3::bigint[], $4::text[]) new (file, stores)
ON CONFLICT DO NOTHING;

-- name: note_stores
UPDATE erasures e SET ended = (
    SELECT jsonb_agg(CASE WHEN (rule ->> 'uuid')::uuid = $2 THEN rule || jsonb_build_object('stores', $3::text::int[]) ELSE rule END
                     ORDER BY n)
    FROM jsonb_array_elements(e.ended) WITH ORDINALITY old (rule, n))
WHERE did = $1;

-- name: note_placement
INSERT INTO ended_placements VALUES ($1, $2, $3, $4::text::int[]);
