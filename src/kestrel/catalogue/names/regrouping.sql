-- name: pass_above
SELECT count(pg_advisory_xact_lock($1::int, key))
FROM (SELECT DISTINCT (ancestor & 2147483647)::int AS key FROM above($2::bigint[]) ORDER BY 1) keys;

-- name: try_share
SELECT bool_and(pg_try_advisory_xact_lock_shared($1::int, (id & 2147483647)::int)) FROM unnest($2::bigint[]) id;

-- name: taken
-- Each gate is given up in the expression that takes it, so the widest container needs room for only one.
SELECT true FROM unnest($2::bigint[]) top, beneath(top) b
WHERE CASE WHEN pg_try_advisory_lock($1::int, (b.did & 2147483647)::int)
    THEN NOT pg_advisory_unlock($1::int, (b.did & 2147483647)::int) ELSE true END
LIMIT 1;
