-- name: allow_time
-- Until the transaction is $1 seconds old. Half a second is allowed even then, which is enough for a small count.
SELECT set_config('statement_timeout',
    (1000 * greatest(0.5, $1::float8 - extract(epoch FROM wall_clock() - wall_now())))::int::text, true);

-- name: being_locked
SELECT DISTINCT (SELECT did FROM rules WHERE id = rule) FROM reservations WHERE account = $1 AND bytes > 0;

-- name: held_beneath
-- In one snapshot: all that account $2 pays for without a lock, what is spare of that, and the part of the rest that is
-- beneath $1 and not beneath $3. The stores are those of `payers.unlocked_for`.
WITH found AS MATERIALIZED (
    SELECT ARRAY(SELECT dataset FROM datasets_of(f.id)) AS datasets, l.own, u.store, sum(f.bytes) AS bytes
    FROM (SELECT id, bytes, owner, keeper
          FROM (SELECT $1::bigint[] || ARRAY(SELECT file FROM unnest($1::bigint[]) top, beneath(top) b, members(b.did)) AS ids
                OFFSET 0) under, dids_of(ids)
          WHERE kind::text = 'file' AND $2::int IN (owner + 0, keeper + 0)
              AND id NOT IN (SELECT unnest($3::bigint[])) OFFSET 0) f,
        LATERAL (SELECT coalesce(array_agg(store), '{}') AS stores, coalesce(bool_or(account = $2), false) AS own
                 FROM locks_of(f.id) WHERE store > 0) l,
        LATERAL (SELECT (SELECT store FROM replicas_of(f.id) WHERE state = 'available' AND l.stores = '{}'
                         ORDER BY cached_at <= 'epoch' NULLS FIRST, keep_until IS NULL, store LIMIT 1) AS held OFFSET 0) h,
        LATERAL (SELECT held AS store WHERE held IS NOT NULL AND coalesce(keeper, owner) = $2
                 UNION SELECT store FROM kept_waiting(ARRAY[f.id]) WHERE counted AND coalesce(keeper, owner) = $2
                 UNION SELECT store FROM replicas_of(f.id) WHERE owner = $2 AND keep_until IS NOT NULL
                     AND state NOT IN ('bad', 'leftover', 'deleting') AND store <> ALL(l.stores)
                     AND store IS DISTINCT FROM held
                     AND NOT (state = 'available' AND l.stores && ARRAY(
                         SELECT store FROM replicas_of(f.id) WHERE state = 'available'))) u
    GROUP BY 1, 2, 3)
SELECT ARRAY(SELECT (store, sum(bytes)::bigint) FROM held_by($2, false) GROUP BY store),
    ARRAY(SELECT (part, sum(bytes)::bigint) FROM counters WHERE kind = 'spare' AND subject = $2 GROUP BY part),
    ARRAY(SELECT (own, store, sum(bytes)::bigint) FROM found
          WHERE NOT ARRAY(SELECT ancestor FROM above(datasets)) && $3::bigint[] GROUP BY own, store);
