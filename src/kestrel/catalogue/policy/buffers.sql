-- name: tasks
SELECT id FROM tasks WHERE job = 'archive' AND holder IS NULL AND store = ANY($1::int[]);

-- name: waiting
SELECT l.rule, t.store, count(*), sum((SELECT bytes FROM dids WHERE id = t.file))::bigint
FROM (SELECT DISTINCT store, unnest(files) AS file FROM tasks WHERE id = ANY($1::bigint[])) t,
    LATERAL (SELECT replicas, locks FROM file_states WHERE file = t.file OFFSET 0) f, unpacked_locks(f.locks) l
WHERE l.store = t.store AND NOT l.leaving
    AND EXISTS (SELECT FROM unpacked_replicas(f.replicas) r WHERE r.store = t.store AND state = 'archiving')
GROUP BY 1, 2;

-- name: all
SELECT rule, store, files, bytes FROM buffered ORDER BY 1, 2;

-- name: clear
DELETE FROM buffered RETURNING rule, store, files, bytes;

-- name: add
INSERT INTO buffered SELECT * FROM unnest($1::bigint[], $2::int[], $3::bigint[], $4::bigint[]);

-- name: at
SELECT rule, store FROM buffered WHERE store = ANY($1::int[]);
