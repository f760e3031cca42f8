-- name: shut
-- It holds no gate for longer than an instant, so there may be any number of them.
SELECT DISTINCT id FROM unnest($1::bigint[]) id, unnest($2::int[]) gate, LATERAL (SELECT (id & 2147483647)::int) k (key)
WHERE NOT CASE WHEN pg_try_advisory_lock_shared(gate, key) THEN pg_advisory_unlock_shared(gate, key) ELSE false END;

-- name: queue_up
SELECT count(pg_advisory_xact_lock_shared(gate, (id & 2147483647)::int)) FROM unnest($1::bigint[]) id, unnest($2::int[]) gate
WHERE (SELECT set_config('lock_timeout', '100ms', true)) IS NOT NULL;

-- name: with_children
SELECT did FROM unnest($1::bigint[]) did WHERE (SELECT true FROM links WHERE parent = did LIMIT 1);
