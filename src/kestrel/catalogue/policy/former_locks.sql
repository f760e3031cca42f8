-- name: begin
WITH marked AS (UPDATE rules SET was = uuid WHERE id = ANY($1::bigint[]) RETURNING uuid, did)
INSERT INTO former_rules SELECT * FROM marked ORDER BY uuid ON CONFLICT (rule) DO UPDATE SET due = excluded.due;

-- name: ended_by_erasure
SELECT id, was, moves @> '[{"reason": "undo"}]' FROM rules WHERE id = ANY($1::bigint[]) AND was IS NOT NULL;

-- name: came_back
SELECT * FROM rules WHERE id = ANY($1::bigint[]) AND moves @> '[{"reason": "undo"}]';

-- name: of_files
SELECT file, rule, stores FROM former_locks WHERE file = ANY($1::bigint[]) AND (NOT $2 OR may_return(rule));

-- name: note
-- A rule that had come back and was not met still needed the copies of its earlier record.
INSERT INTO former_locks
SELECT file, rule, ARRAY(SELECT DISTINCT unnest(new.stores::int[] || (
    SELECT stores FROM former_locks old WHERE unmet AND (old.file, old.rule) = (new.file, new.rule))))
FROM unnest($1::bigint[], $2::uuid[], $3::text[], $4::boolean[]) new (file, rule, stores, unmet)
ON CONFLICT (file, rule) DO UPDATE SET stores = excluded.stores;

-- name: take_due
SELECT rule FROM former_rules WHERE due <= catalogue_now() ORDER BY due LIMIT $1 FOR UPDATE SKIP LOCKED;

-- name: keep_wanted
-- Its erasure can still be undone, or it is back and not yet met, or its locks are still being released.
UPDATE former_rules f SET due = DEFAULT WHERE rule = ANY($1::uuid[]) AND (
    (SELECT ended @> jsonb_build_array(jsonb_build_object('uuid', f.rule)) FROM erasures WHERE did = f.did)
    OR (SELECT moves @> '[{"reason": "undo"}]' FROM rules WHERE uuid = f.rule)
    OR (SELECT true FROM rules WHERE was = f.rule LIMIT 1))
RETURNING rule;

-- name: forget_locks
WITH gone AS (
    DELETE FROM former_locks WHERE ctid = ANY(ARRAY(SELECT ctid FROM former_locks WHERE rule = ANY($1::uuid[]) LIMIT $2))
    RETURNING 1)
SELECT count(*) FROM gone;

-- name: forget_rules
DELETE FROM former_rules WHERE rule = ANY($1::uuid[]);
