-- name: displaced
SELECT file FROM scratch_origins WHERE file = ANY($1::bigint[]) AND NOT sent;

-- name: put
INSERT INTO scratch_origins SELECT * FROM unnest($1::bigint[], $2::boolean[])
ON CONFLICT (file) DO UPDATE SET sent = excluded.sent WHERE scratch_origins.sent <> excluded.sent;

-- name: strand
INSERT INTO scratch_origins SELECT unnest($1::bigint[]), false ON CONFLICT DO NOTHING;

-- name: forget
DELETE FROM scratch_origins WHERE file = ANY($1::bigint[]);

-- name: clauses
-- A drain's own rule speaks for no owner.
SELECT id, clauses FROM rules r WHERE id = ANY($1::bigint[]) AND ended IS NOT TRUE
    AND NOT EXISTS (SELECT FROM drain_moves m WHERE (m.file, m.rule) = (r.did, r.id));

-- name: withdraw_orders
INSERT INTO withdrawn_orders SELECT kept.did, given.serial FROM unnest($1::bigint[]) kept (did),
    LATERAL (SELECT * FROM all_orders WHERE did = kept.did OFFSET 0) given
WHERE cause_of(cause, person) = 'scratch';
