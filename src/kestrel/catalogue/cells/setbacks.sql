-- name: holders
SELECT coalesce((SELECT ids FROM directory_cells), '{0}');

-- name: last_restore
SELECT max(at) FROM restores;

-- name: is_closed
SELECT restored_with IS NOT NULL FROM this_cell;

-- name: names
SELECT id, scope, name, state <> 'abandoned' AS claimed
FROM (SELECT d.* FROM last_ids($1, $2::bigint - 1, $3) page, did(page.id) d) newest
WHERE created_at > coalesce($4::timestamptz, '-infinity') ORDER BY id DESC;

-- name: rule_ids
SELECT uuid FROM (SELECT uuid, created_at FROM rules WHERE id >= $1 AND id < $2 ORDER BY id DESC LIMIT $3) newest
JOIN stated_rules USING (uuid) WHERE created_at > coalesce($4::timestamptz, '-infinity');

-- name: paths
SELECT key, store FROM newest_paths WHERE cell = $1 AND at > coalesce($2::timestamptz, '-infinity');

-- name: unlisted_paths
-- A store's removal takes its rows.
SELECT key FROM unnest($1::uuid[], $2::int[]) asked (key, store) JOIN stores s ON s.id = asked.store
WHERE NOT EXISTS (SELECT FROM path_cells p WHERE (p.key, p.store) = (asked.key, asked.store));

-- name: unclaimed_rule_ids
-- Any cell may have won one.
SELECT key FROM unnest($1::bigint[], $2::text[]) asked (key, id)
WHERE (SELECT cell FROM claimed_cell(key)) IS NULL AND NOT is_of_cell_0(NULL, id);
