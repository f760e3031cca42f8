-- name: older_transactions
SELECT EXISTS (SELECT FROM pg_stat_activity
               WHERE datname = current_database() AND usename = current_user AND xact_start < $1);

-- name: rules_using
SELECT count(*) FROM (
    SELECT rule FROM store_rules WHERE store = $1
    UNION SELECT rule FROM placements WHERE stores @> ARRAY[$1::int]
    UNION SELECT rule FROM reservations WHERE store = $1) using_it;

-- name: locks
SELECT coalesce(sum(files), 0)::bigint FROM counters WHERE kind = 'usage' AND part = $1;

-- name: remove
WITH queued AS (DELETE FROM tasks WHERE store = $1),
blamed AS (UPDATE tasks SET blamed = NULL WHERE blamed = $1 AND store <> $1),
leased AS (DELETE FROM leases WHERE store = $1),
lent AS (DELETE FROM loans WHERE store = $1),
carried AS (DELETE FROM link_totals WHERE $1 IN (source, destination)),
suspected AS (DELETE FROM suspicions WHERE store = $1),
promised AS (DELETE FROM early_paths WHERE store = $1),
loose AS (DELETE FROM loose_paths WHERE store = $1),
claimed AS (DELETE FROM claimed_paths WHERE store = $1 AND store > 0),
chores AS (DELETE FROM audit_chores WHERE store = $1),
dark AS (DELETE FROM dark_files WHERE store = $1),
probed AS (DELETE FROM probes WHERE store = $1),
lost AS (DELETE FROM losses WHERE store = $1),
stored AS (DELETE FROM counters WHERE kind = 'stored' AND subject = $1),
present AS (DELETE FROM counters WHERE kind = 'present' AND part = $1 AND part > 0),
charged AS (DELETE FROM counters WHERE kind IN ('usage', 'held', 'fresh', 'spare') AND part = $1),
limited AS (DELETE FROM limits WHERE expression = $2)
DELETE FROM stores WHERE id = $1;
