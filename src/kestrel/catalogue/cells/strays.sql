-- name: born
SELECT page.id, scope, name FROM page_of_ids($1, $2::bigint - 1, $3) page, did(page.id) ORDER BY page.id;

-- name: not_led_to
SELECT key FROM unnest($1::bigint[]) asked (key)
WHERE (SELECT cell FROM claimed_cell(asked.key)) IS DISTINCT FROM $2;

-- name: has_rows_of_cell_0
SELECT EXISTS (SELECT FROM last_ids(0, (1::bigint << 48) - 1, 1)) OR EXISTS (SELECT FROM early_paths UNION ALL SELECT FROM vacant_names);

-- name: of_cell_0
-- `is_of_cell_0` for a set.
SELECT scope, name FROM unnest($1::text[], $2::text[]) a (scope, name), LATERAL (
    SELECT FROM did_named(a.scope, a.name) WHERE id >> 48 = 0
    UNION ALL SELECT FROM early_paths WHERE (scope, name) = (a.scope, a.name) AND EXISTS (TABLE early_paths)
    UNION ALL SELECT FROM vacant_names WHERE name = a.scope || ':' || a.name AND EXISTS (TABLE vacant_names)
    LIMIT 1) own;

-- name: want
WITH dropped AS (DELETE FROM stray_searches WHERE id <> $1 AND wanted_at < catalogue_now() - interval '1 hour')
INSERT INTO stray_searches AS s VALUES ($1, catalogue_now(), $2, $3) ON CONFLICT (id) DO UPDATE
SET wanted_at = excluded.wanted_at, pages = greatest(s.pages, $2), search = CASE WHEN s.pages < $2 THEN $3 ELSE s.search END
RETURNING search;

-- name: wanted
SELECT id, search FROM stray_searches WHERE wanted_at > catalogue_now() - interval '10 s';

-- name: advance
UPDATE stray_searches SET pages = $2, search = $3 WHERE id = $1 AND pages < $2;

-- name: drop
DELETE FROM stray_searches WHERE id = $1;
