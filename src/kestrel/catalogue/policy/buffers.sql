-- name: tasks
SELECT id FROM tasks WHERE job = 'archive' AND holder IS NULL AND store = ANY($1::int[]);

-- name: waiting
SELECT l.rule, t.store, count(*), sum((SELECT bytes FROM did(t.file)))::bigint, NULL::timestamptz
FROM (SELECT DISTINCT store, unnest(files) AS file FROM tasks WHERE id = ANY($1::bigint[])) t,
    LATERAL (SELECT replicas, locks FROM state_of(t.file) OFFSET 0) f, unpacked_locks(f.locks) l
WHERE l.store = t.store AND NOT l.leaving
    AND EXISTS (SELECT FROM unpacked_replicas(f.replicas) r WHERE r.store = t.store AND state = 'archiving')
GROUP BY 1, 2;

-- name: note_failures
INSERT INTO unarchived AS old (file, store, incarnation) SELECT * FROM unnest($1::bigint[], $2::int[], $3::bigint[])
ON CONFLICT (file, store) DO UPDATE SET again = true WHERE old.incarnation <> excluded.incarnation AND NOT old.again;

-- name: unarchived
SELECT file, store, since, again FROM unarchived WHERE (file, store) > ($1::bigint, $2::int) ORDER BY 1, 2 LIMIT $3;

-- name: forget
DELETE FROM unarchived WHERE (file, store) IN (SELECT * FROM unnest($1::bigint[], $2::int[]));

-- name: failing
SELECT rule, store, failing_since FROM buffered WHERE failing_since IS NOT NULL;

-- name: all
SELECT rule, store, files, bytes, failing_since FROM buffered ORDER BY 1, 2;

-- name: clear
DELETE FROM buffered RETURNING rule, store, files, bytes, failing_since;

-- name: add
INSERT INTO buffered SELECT * FROM unnest($1::bigint[], $2::int[], $3::bigint[], $4::bigint[], $5::timestamptz[]);

-- name: at
SELECT rule, store FROM buffered WHERE store = ANY($1::int[]);
