-- name: take_unsent
DELETE FROM unsent WHERE collection > 0 RETURNING collection;

-- name: set_following
SELECT set_config('kestrel.following', $1, true);

-- name: forget_erased
DELETE FROM parts WHERE collection = ANY(ARRAY(SELECT id FROM dids_of($1::bigint[]) WHERE state::text = 'erased'));

-- name: endings
SELECT id, purge, was IS NOT NULL FROM rules WHERE id = ANY($1::bigint[]);

-- name: set_purge
UPDATE rules r SET purge = new.purge FROM unnest($1::bigint[], $2::boolean[]) new (id, purge) WHERE r.id = new.id;

-- name: walked
-- Those of the rules $1 that are in $2, or that this transaction has had walked, as for another try at the same stores.
SELECT id, shortfall FROM rules r WHERE id = ANY($1::bigint[]) AND (id = ANY($2::bigint[]) OR EXISTS (
    SELECT FROM pending p WHERE p.rule = r.id AND p.did = r.did AND p.xmin = pg_current_xact_id()::xid
        AND files IS NULL AND first_file = 0 AND after_child = 0 AND r.xmin = p.xmin OFFSET 0));

-- name: free_ids
-- An ended rule's row lingers until its locks have gone, and an undo brings its public id back.
UPDATE rules SET uuid = gen_random_uuid() WHERE uuid = ANY($1::text[]::uuid[]) AND ended IS TRUE;

-- name: set_shortfall
UPDATE rules r SET shortfall = new.shortfall FROM unnest($1::bigint[], $2::text[]) new (id, shortfall) WHERE r.id = new.id;

-- name: erased
SELECT id FROM dids_of($1::bigint[]) WHERE state::text = 'erased';

-- name: above
SELECT DISTINCT ancestor FROM above($1::bigint[]);

-- name: owed
SELECT collection FROM owed_to_parts;

-- name: take_owed
DELETE FROM owed_to_parts WHERE collection = $1;
