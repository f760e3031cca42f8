-- name: add
INSERT INTO stage_requests (store, id, worker) VALUES ($1, $2, $3) ON CONFLICT DO NOTHING;

-- name: unattended
SELECT store, id, made_at < catalogue_now() - $3::interval FROM stage_requests r WHERE store > 0 AND (worker = $1
    OR NOT EXISTS (SELECT FROM workers w WHERE w.id = r.worker AND seen_at > catalogue_now() - make_interval(secs => $2)));

-- name: drop
DELETE FROM stage_requests r USING unnest($1::int[], $2::text[]) gone (store, id)
WHERE r.store = gone.store AND r.id = gone.id;
