-- name: unsearched
-- A list that is known to be cut short or stale counts only as an administrator's word that there is none to be had.
-- So does one that was judged after a later one, since its dark files were not recorded.
SELECT name FROM stores s WHERE id NOT IN (SELECT store FROM drains WHERE dead) AND NOT EXISTS (
    SELECT FROM dumps d WHERE d.store = s.id AND d.state = 'judged' AND d.earliest >= $1
        AND (NOT coalesce(d.note, '') LIKE ANY($2::text[]) AND NOT EXISTS (
                SELECT FROM dumps later WHERE later.store = d.store AND later.state = 'judged'
                    AND later.latest > d.latest AND later.judged_at <= d.judged_at)
            OR d.files = 0 AND NOT starts_with(d.name, $3)))
ORDER BY name;

-- name: lacked
SELECT unnest(lacked_stores) FROM restores EXCEPT SELECT name FROM stores ORDER BY 1;

-- name: namesakes
SELECT f.id, d.store, d.path FROM unnest($1::bigint[], $2::text[], $3::bigint[]) f (id, name, bytes), LATERAL (
    SELECT store, path FROM dark_files
    WHERE name_in_path(path) = ANY(ARRAY[name_in_path(f.name), replace(left(f.name, 200), '/', '~')])
        AND state < 'deleting' AND coalesce(bytes, f.bytes) = f.bytes AND store NOT IN (SELECT store FROM drains WHERE dead)
    LIMIT 1) d;
