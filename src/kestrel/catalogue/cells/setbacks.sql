-- name: holders
SELECT coalesce((SELECT ids FROM directory_cells), '{0}');

-- name: last_restore
SELECT max(at) FROM restores;

-- name: is_closed
SELECT restored_with IS NOT NULL FROM this_cell;

-- name: names
SELECT id, scope, name, state <> 'abandoned' AS claimed
FROM (SELECT * FROM dids WHERE id >= $1 AND id < $2 ORDER BY id DESC LIMIT $3) newest
WHERE created_at > coalesce($4::timestamptz, '-infinity') ORDER BY id DESC;

-- name: rule_ids
SELECT uuid FROM (SELECT uuid, created_at FROM rules WHERE id >= $1 AND id < $2 ORDER BY id DESC LIMIT $3) newest
JOIN stated_rules USING (uuid) WHERE created_at > coalesce($4::timestamptz, '-infinity');

-- name: unclaimed_rule_ids
-- Any cell may have won one.
SELECT key FROM unnest($1::bigint[], $2::text[]) asked (key, id)
WHERE NOT EXISTS (SELECT FROM directory d WHERE d.key = asked.key) AND NOT is_of_cell_0(NULL, id);
