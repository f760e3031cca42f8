-- name: candidates
SELECT collection FROM collection_sizes WHERE scope = $1 AND ({column} {comparison} OR {column} IS NULL)
UNION ALL SELECT collection FROM resized UNION ALL SELECT collection FROM parts

-- name: fold
-- One statement, so the sums have every change whose row it takes.
WITH page AS (SELECT collection FROM resized ORDER BY collection LIMIT $1),
taken AS (DELETE FROM resized WHERE collection = ANY(ARRAY(SELECT DISTINCT collection FROM page)) RETURNING collection),
written AS (
    INSERT INTO collection_sizes AS old SELECT d.id, d.scope, t.files, t.bytes
    FROM (SELECT DISTINCT collection FROM taken) one,
        LATERAL (SELECT id, scope, kind FROM collection_dids WHERE id = one.collection OFFSET 0) d
        LEFT JOIN LATERAL (
            SELECT coalesce(sum(files), 0) AS files, coalesce(sum(bytes), 0) AS bytes FROM counters
            WHERE kind = 'content' AND subject = d.id) t ON d.kind = 'dataset'
    ON CONFLICT (collection) DO UPDATE SET files = excluded.files, bytes = excluded.bytes WHERE old IS DISTINCT FROM excluded)
SELECT count(*) = $1 FROM page;

-- name: note_between
INSERT INTO resized SELECT id FROM collections WHERE id > $1 AND id <= $2;
