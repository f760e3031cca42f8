-- name: claim
WITH others AS MATERIALIZED (
    SELECT file, tape, store FROM recalls r
    WHERE file = ANY($4::bigint[]) AND store <> $3::int AND store = ANY($6::int[]) AND tape <> ALL($7::int[])
        AND EXISTS (SELECT FROM workers w WHERE w.id = r.worker AND seen_at > catalogue_now() - make_interval(secs => $8))),
sound AS MATERIALIZED (
    SELECT * FROM (SELECT DISTINCT tape, store FROM others) l WHERE NOT EXISTS (
        SELECT FROM recalls r WHERE (r.tape, r.store) = (l.tape, l.store)
            AND staged_at < catalogue_now() - make_interval(secs => $9::float8 + least(bytes / $10::float8, 1e6))))
INSERT INTO recalls (file, store, tape, worker, bytes)
SELECT file, $3, $2::int, $1::bigint, bytes FROM unnest($4, $5::bigint[]) new (file, bytes)
WHERE file NOT IN (SELECT file FROM others JOIN sound USING (tape, store))
ON CONFLICT (file, store) DO UPDATE SET tape = excluded.tape, worker = excluded.worker, staged_at = NULL
RETURNING file;

-- name: note
INSERT INTO recalls (file, store, tape, worker, bytes)
SELECT * FROM unnest($1::bigint[], $2::int[], $3::int[], $4::bigint[], $5::bigint[])
ON CONFLICT (file, store) DO UPDATE SET tape = excluded.tape, worker = excluded.worker, staged_at = NULL;

-- name: staged
UPDATE recalls r SET staged_at = catalogue_now() FROM unnest($1::bigint[], $2::int[], $3::bigint[]) new (file, store, worker)
WHERE (r.file, r.store, r.worker) = (new.file, new.store, new.worker);

-- name: ended
DELETE FROM recalls r USING unnest($1::bigint[], $2::int[], $3::bigint[]) gone (file, store, worker)
WHERE (r.file, r.store, r.worker) = (gone.file, gone.store, gone.worker);

-- name: forget_orphans
DELETE FROM recalls WHERE ctid = ANY(ARRAY(
    SELECT ctid FROM recalls WHERE file > 0 AND worker <> ALL(ARRAY(SELECT id FROM workers)) FOR UPDATE SKIP LOCKED));

-- name: awaited
SELECT tape, store, count(*) FROM recalls WHERE tape = ANY($1::int[]) AND staged_at IS NULL GROUP BY 1, 2;

-- name: totals
SELECT id, coalesce(awaited, 0), coalesce(staged, 0), coalesce(staged_bytes, 0), coalesce(files, 0), coalesce(bytes, 0)
FROM stores
LEFT JOIN (SELECT tape AS id, count(*) - count(staged_at) AS awaited, count(staged_at) AS staged,
               sum(bytes) FILTER (WHERE staged_at IS NOT NULL)::bigint AS staged_bytes
           FROM recalls WHERE tape > 0 GROUP BY 1) open USING (id)
LEFT JOIN (SELECT source AS id, sum(files)::float8 / 60 AS files, sum(bytes)::float8 / 60 AS bytes FROM link_totals
           WHERE bucket > catalogue_now() - interval '1 minute' GROUP BY 1) copied USING (id)
WHERE tape;

-- name: of_worker
SELECT file, store FROM recalls WHERE file > 0 AND worker = $1;
