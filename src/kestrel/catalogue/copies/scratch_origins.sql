-- name: recorded
SELECT file, sent FROM scratch_origins WHERE file = ANY($1::bigint[]);

-- name: arrivals
-- Where each file was uploaded or registered, and where it was copied to. Only of those whose history is still whole.
SELECT f.id, came.* FROM dids_of($1::bigint[]) f,
    LATERAL (SELECT coalesce(array_agg(store) FILTER (WHERE kind <> 'replica.copied'), '{}'),
                 coalesce(array_agg(store) FILTER (WHERE kind = 'replica.copied'), '{}')
             FROM events_of(f.id)
             WHERE kind IN ('replica.written', 'replica.uploaded', 'replica.registered', 'replica.copied')) came
WHERE f.created_at > catalogue_now() - $2::interval AND f.created_at > (
    SELECT CASE WHEN trimmed_id = 0 THEN '-infinity' ELSE (
        SELECT at FROM event_batches WHERE (tx, last_id) > (trimmed_tx, trimmed_id) ORDER BY tx, last_id LIMIT 1) END
    FROM feed);

-- name: note_shown
INSERT INTO scratch_origins SELECT unnest($1::bigint[]), true ON CONFLICT DO NOTHING;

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
