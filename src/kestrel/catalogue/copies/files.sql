-- name: hold
SELECT busy, catalogue_clock(), (found_files).* FROM hold_and_look($1, $2);

-- name: look
SELECT catalogue_clock(), * FROM look_at($1);

-- name: loosen
SELECT loosen($1);

-- name: set_states
-- Nothing shows an erased file's GUID or MD5, which would be most of what is left of it.
UPDATE dids SET state = new.state, guid = CASE WHEN new.state <> 'erased' THEN guid END, md5 = CASE WHEN new.state <> 'erased' THEN md5 END
FROM unnest($1::bigint[], $2::did_state[]) new (id, state) WHERE dids.id = new.id;

-- name: set_keepers
UPDATE dids SET keeper = new.keeper FROM unnest($1::bigint[], $2::int[]) new (id, keeper) WHERE dids.id = new.id;

-- name: doubt_keepers
INSERT INTO keeper_doubts (file) SELECT unnest($1::bigint[]);

-- name: drop_write_offs
DELETE FROM write_offs WHERE file = ANY($1::bigint[]);

-- name: want_write_offs
UPDATE write_offs w SET wanted = new.wanted FROM unnest($1::bigint[], $2::boolean[]) new (file, wanted) WHERE w.file = new.file;

-- name: free_paths
-- They are unlisted, and none was handed to deletion. So each may be registered again.
SELECT drop_claims(ARRAY(SELECT md5(unnest($3::text[]))::uuid), $2::int[], $1::bigint[]);

-- name: note_returned
INSERT INTO returned_files (file) SELECT unnest($1::bigint[]);

-- name: add_rows
INSERT INTO file_states (file, noted, replicas, locks, datasets)
SELECT * FROM unnest($1::bigint[], $2::boolean[], $3::bytea[], $4::bytea[], $5::bytea[]);

-- name: change_rows
-- A NULL keeps the old value, so that the locks of a popular file are not written again with each copy.
-- A packed file gets a loose state, and its name stays packed.
MERGE INTO file_states f
USING (SELECT * FROM unnest($1::bigint[], $2::boolean[], $3::bytea[], $4::bytea[], $5::bytea[])) new (file, noted, replicas, locks, datasets)
ON f.file = new.file
WHEN MATCHED THEN UPDATE SET noted = new.noted, counted = true, replicas = coalesce(new.replicas, f.replicas),
    locks = coalesce(new.locks, f.locks), datasets = coalesce(new.datasets, f.datasets)
WHEN NOT MATCHED THEN INSERT VALUES (new.file, new.noted, new.replicas, new.locks, new.datasets);

-- name: put_notes
INSERT INTO replica_notes (file, incarnation, store, cached_at, path, attempt)
SELECT * FROM unnest($1::bigint[], $2::bigint[], $3::int[], $4::timestamptz[], $5::text[], $6::text[])
ON CONFLICT (file, incarnation) DO UPDATE SET cached_at = excluded.cached_at, attempt = excluded.attempt;

-- name: drop_notes
DELETE FROM replica_notes r USING unnest($1::bigint[], $2::bigint[]) old (file, incarnation)
WHERE (r.file, r.incarnation) = (old.file, old.incarnation);

-- name: add_contents
INSERT INTO contents (file, dataset) SELECT * FROM unnest($1::bigint[], $2::bigint[]);

-- name: drop_contents
SELECT end_memberships($1::bigint[], $2::bigint[]);

-- name: note_changed
INSERT INTO changed_files (files) VALUES ($1::bigint[]);

-- name: drop_files
DELETE FROM dids WHERE id = ANY($1::bigint[]);

-- name: drop_states
DELETE FROM file_states WHERE file = ANY($1::bigint[]);

-- name: purging
SELECT id FROM rules WHERE id = ANY($1::bigint[]) AND purge;

-- name: of_carousels
SELECT id FROM rules WHERE id = ANY($1::bigint[]) AND activity || '' = $2 AND starts_with(comment, $3);

-- name: drop_temporary
DELETE FROM temporary_copies t USING unnest($1::bigint[], $2::int[]) used (file, store)
WHERE (t.file, t.store) = (used.file, used.store) AND incarnation IS NOT NULL;
