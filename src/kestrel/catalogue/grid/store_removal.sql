-- name: older_transactions
SELECT EXISTS (SELECT FROM pg_stat_activity
               WHERE datname = current_database() AND (usename = current_user OR usename ~ '^kestrel_[0-9]+$') AND xact_start < $1
                   AND pid NOT IN (SELECT pid FROM pg_stat_progress_create_index WHERE command LIKE '%CONCURRENTLY')
                   AND backend_type <> 'parallel worker')
    OR EXISTS (SELECT FROM pg_prepared_xacts WHERE database = current_database());  -- These do not say when they began.

-- name: rules_using
SELECT count(*) FROM (
    SELECT rule FROM store_rules WHERE store = $1
    UNION SELECT rule FROM placements WHERE stores @> ARRAY[$1::int]
    UNION SELECT rule FROM reservations WHERE store = $1 AND rule > 0) using_it;

-- name: locks
SELECT coalesce(sum(files), 0)::bigint FROM counters WHERE kind = 'usage' AND part = $1;

-- name: sources
-- The source expressions in use, each with one that has it. The many rules that may share one are not read.
WITH RECURSIVE found (digest, expression, uuid) AS (
    SELECT '', NULL, NULL::uuid
    UNION ALL SELECT following.* FROM found, LATERAL (
        SELECT md5(source_expression), source_expression, uuid FROM rules
        WHERE source_expression IS NOT NULL AND NOT ended AND md5(source_expression) > found.digest
        ORDER BY md5(source_expression) LIMIT 1) following)
SELECT rule ->> 'source_replica_expression', 'subscription', a.name, s.name
FROM subscriptions s JOIN accounts a ON a.id = s.account, jsonb_array_elements(s.rules) rule
WHERE rule ->> 'source_replica_expression' <> '' AND coalesce(s.expires_at > catalogue_now(), true)
UNION ALL SELECT expression, 'rule', NULL, replace(uuid::text, '-', '') FROM found WHERE expression IS NOT NULL
UNION ALL SELECT source, 'erasure', NULL, (SELECT scope || ':' || name FROM did(first)) FROM (SELECT source, min(did) AS first FROM (
    SELECT did, jsonb_path_query(ended, '$[*].terms.source_expression ? (@ != null)') #>> '{}' AS source FROM erasures
    WHERE ended @? '$[*].terms.source_expression ? (@ != null)') named
    GROUP BY source) firsts;

-- name: clear
WITH queued AS (DELETE FROM tasks WHERE store = $1),
blamed AS (UPDATE tasks SET blamed = NULL WHERE blamed = $1 AND store <> $1),
leased AS (DELETE FROM leases WHERE store = $1),
lent AS (DELETE FROM loans WHERE store = $1),
carried AS (DELETE FROM link_totals WHERE $1 IN (source, destination)),
suspected AS (DELETE FROM suspicions WHERE store = $1),
promised AS (DELETE FROM early_paths WHERE store = $1),
moved AS (DELETE FROM rebalanced WHERE store = $1),
loose AS (DELETE FROM loose_paths WHERE store = $1),
unfit AS (DELETE FROM misfits WHERE store = $1),
claimed AS (DELETE FROM loose_claims WHERE store = $1 AND store > 0),
led_to AS (DELETE FROM path_cells WHERE store = $1 AND store > 0),
newest AS (DELETE FROM newest_paths WHERE store = $1),
chores AS (DELETE FROM audit_chores WHERE store = $1),
dark AS (DELETE FROM dark_files WHERE store = $1),
probed AS (DELETE FROM probes WHERE store = $1),
lost AS (DELETE FROM losses WHERE store = $1),
stored AS (DELETE FROM counters WHERE kind = 'stored' AND subject = $1),
present AS (DELETE FROM counters WHERE kind = 'present' AND part = $1 AND part > 0)
DELETE FROM counters WHERE kind IN ('usage', 'held', 'fresh', 'spare') AND part = $1;

-- name: remove
WITH kept AS (INSERT INTO former_stores SELECT id, name, tape, attributes, heirs, heirs_at FROM stores WHERE id = $1),
limited AS (DELETE FROM limits WHERE expression = $2)
DELETE FROM stores WHERE id = $1;
