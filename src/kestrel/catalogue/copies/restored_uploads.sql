-- name: note_all
-- Each open upload has a task, so the files need not be walked.
INSERT INTO restored_uploads SELECT file, incarnation FROM replicas
WHERE file = ANY(ARRAY(SELECT unnest(files) FROM tasks WHERE job = 'upload')) AND state = 'uploading'
ON CONFLICT DO NOTHING;

-- name: among
SELECT incarnation FROM restored_uploads WHERE file = ANY($1::bigint[]);

-- name: forget
DELETE FROM restored_uploads WHERE (file, incarnation) IN (SELECT * FROM unnest($1::bigint[], $2::bigint[]));
