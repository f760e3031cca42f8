-- name: note_shown
-- The servers that had the last marker are owed this one.
UPDATE stores SET marker = next_marker, next_marker = DEFAULT,
    marked_at = ARRAY(SELECT DISTINCT regexp_replace(url, '[^/]*$', next_marker) FROM unnest(marked_at) url),
    unmarked = ARRAY(SELECT regexp_replace(url, '[^/]*$', next_marker) FROM unnest(unmarked) url)
WHERE id = $1 AND url = $2 AND next_marker = $3 AND (marker IS NULL OR marker = ANY(former_markers));

-- name: note_servers
UPDATE stores SET unmarked = $5,
    marked_at = ARRAY(SELECT DISTINCT url FROM unnest(marked_at || $4::text[]) url WHERE url LIKE '%/' || $3::text)
WHERE id = $1 AND url = $2 AND coalesce(marker, next_marker) = $3;

-- name: forget
UPDATE stores SET marker = NULL, marked_at = '{}', unmarked = '{}',
    next_marker = CASE WHEN kind = 'xrootd-cluster' AND marker <> ALL(former_markers) AND marker IS NOT NULL
        THEN marker ELSE next_marker END
WHERE id = $1;

-- name: forget_former
UPDATE stores SET former_markers = '{}' WHERE id = $1 AND url = $2 AND former_markers = $3;

-- name: note_others
UPDATE stores SET shows = shows - $4::text[] || $3::text::jsonb
WHERE id = $1 AND url = $2 AND shows <> shows - $4::text[] || $3::text::jsonb RETURNING true;
