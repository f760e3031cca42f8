-- name: beat
INSERT INTO workers (id, role, host, pid, arrears, sightings, skew, busy, failing, commits, crossings, claims, release, knows)
SELECT $1, $2, $3, $4, $5, $7, $8::float8 - extract(epoch FROM wall_now()), $9, $10, $11, $12, $13, $14, $15
FROM set_config('synchronous_commit', 'off', true)
ON CONFLICT (id) DO UPDATE
SET seen_at = catalogue_now(), arrears = excluded.arrears, sightings = excluded.sightings, skew = excluded.skew, busy = excluded.busy,
    failing = excluded.failing, commits = excluded.commits, crossings = excluded.crossings, claims = excluded.claims
RETURNING pg_sequence_last_value('event_batches_last_id_seq'), wall_now(),
    ARRAY(SELECT (key::int, max(value::bigint)) FROM workers, jsonb_each(arrears)
          WHERE seen_at > (SELECT catalogue_now() - make_interval(secs => $6)) GROUP BY key),
    ARRAY(SELECT (id, role = 'mover', sightings::text) FROM workers
          WHERE seen_at > (SELECT catalogue_now() - make_interval(secs => $6)) AND (role = 'mover' OR sightings <> '{}')),
    -- A heartbeat that is held up on its way makes its clock seem behind, so a machine's vote is its highest.
    skew || ARRAY(SELECT max(skew) FROM workers
          WHERE seen_at > (SELECT catalogue_now() - make_interval(secs => $6)) AND host <> $3 AND skew IS NOT NULL GROUP BY host),
    (SELECT coalesce(sum(busy), 0) FROM workers WHERE seen_at > (SELECT catalogue_now() - make_interval(secs => $6))),
    (SELECT version FROM grid_version);

-- name: neighbours
SELECT id, pid FROM workers WHERE role = $1 AND host = $2;

-- name: leave
DELETE FROM workers WHERE id = $1;

-- name: forget_silent
DELETE FROM workers WHERE id IN (
    SELECT id FROM workers WHERE seen_at < catalogue_now() - make_interval(secs => $1) FOR UPDATE SKIP LOCKED);
