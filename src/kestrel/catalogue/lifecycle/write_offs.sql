-- name: erased
SELECT d.scope, d.name FROM unnest($1::text[], $2::text[]) wanted (scope, name), did_named(wanted.scope, wanted.name) d
WHERE state = 'erased' AND kind = 'file';

-- name: note
INSERT INTO write_offs (file, bytes, adler32, datasets)
SELECT * FROM unnest($1::bigint[], $2::bigint[], $3::bigint[], $4::bytea[])
ON CONFLICT (file) DO UPDATE SET at = excluded.at, serial = excluded.serial, datasets = excluded.datasets;

-- name: former_datasets
SELECT file, datasets FROM write_offs WHERE file = ANY($1::bigint[]);

-- name: take_returned
DELETE FROM returned_files WHERE id = ANY(ARRAY(
    SELECT id FROM returned_files WHERE in_share(ARRAY[file], $2, $3) ORDER BY id LIMIT $1 FOR UPDATE SKIP LOCKED))
RETURNING file;

-- name: note_past
INSERT INTO past_write_offs SELECT file, serial FROM write_offs WHERE file = ANY($1::bigint[])
ON CONFLICT (file) DO UPDATE SET serial = excluded.serial;

-- name: live
SELECT id, scope || ':' || name AS did FROM live_dids($1::bigint[]);

-- name: reopen_losses
UPDATE losses SET outcome = 'repairing' WHERE file = ANY($1::bigint[]) AND outcome = 'written_off';
