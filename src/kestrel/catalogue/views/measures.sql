-- name: workers
SELECT role, host, pid, started_at, (SELECT coalesce(sum(value::bigint), 0)::bigint FROM jsonb_each(arrears))
FROM workers WHERE seen_at > catalogue_now() - $1 * interval '1s' ORDER BY 1, 2, 3;

-- name: queues
-- Work that is running, due, being retried, settling, or waiting for a store or for tape ($1). Work that is merely set for later is left out.
SELECT 'evaluate', coalesce(sum(size), 0)::bigint, 0::bigint, coalesce(extract(epoch FROM catalogue_now() - min(turn)), 0)::float8
FROM pending
UNION ALL
SELECT CASE WHEN job = 'archive' AND store NOT IN (SELECT id FROM stores WHERE tape) THEN 'settle' ELSE job::text END,
    sum(cardinality(files)), sum(bytes)::bigint, extract(epoch FROM catalogue_now() - min(since))::float8
FROM tasks WHERE job <> 'upload' AND (due <= catalogue_now() OR attempts > 0 OR holder IS NOT NULL OR job = 'archive'
    OR job = 'reap' AND (blamed IS NOT NULL OR strpos(error, $1) > 0)) GROUP BY 1;

-- name: upload_queue
-- Each attempt and each first `pending` adds a task, which outlasts the upload. Beyond $1 entries, the tasks are believed.
WITH queued AS MATERIALIZED (
    SELECT *, sum(cardinality(files)) OVER (ORDER BY since, id) <= $1 AS examined FROM (
        SELECT id, store, files, bytes, since FROM tasks WHERE job = 'upload' AND holder IS NULL AND (due <= catalogue_now() OR attempts > 0)
        UNION ALL SELECT id, store, files, bytes, since FROM tasks WHERE job = 'upload' AND holder IS NOT NULL) t)
SELECT 'upload', sum(files)::bigint, sum(bytes)::bigint, extract(epoch FROM catalogue_now() - min(since))::float8 FROM (
    SELECT 1, (SELECT bytes FROM did(q.file)), since
    FROM (SELECT store, file, min(since) AS since FROM queued, unnest(files) file WHERE examined GROUP BY 1, 2) q,
        LATERAL (SELECT FROM replicas_of(q.file) r WHERE r.store = q.store AND state = 'uploading' LIMIT 1) open
    UNION ALL SELECT cardinality(files), bytes, since FROM queued WHERE NOT examined) counted (files, bytes, since)
HAVING count(*) > 0;

-- name: stuck_rules
SELECT count(*) FROM rules WHERE stuck_since IS NOT NULL AND announced = 'STUCK' AND NOT ended AND id >> 48 = $1::int;

-- name: waits
SELECT extract(epoch FROM catalogue_now() - (SELECT min(turn) FROM pending WHERE NOT bulk))::float8,
    extract(epoch FROM catalogue_now() - (SELECT min(turn) FROM pending WHERE bulk))::float8,
    extract(epoch FROM catalogue_now() - (SELECT since FROM stirred ORDER BY id LIMIT 1))::float8;

-- name: policy_waits
SELECT extract(epoch FROM catalogue_now() - (SELECT since FROM unmatched ORDER BY id LIMIT 1))::float8,
    extract(epoch FROM catalogue_now() - (SELECT min(due) FROM matches WHERE due IS NOT NULL))::float8,
    extract(epoch FROM catalogue_now() - (
        SELECT min(expires_at) FROM rules WHERE expires_at IS NOT NULL AND NOT locked AND NOT ended AND id >> 48 = $1::int))::float8;

-- name: failing
-- Failing copies show as stuck rules, and fruitless rescues as lost files. What blames nobody only waits its turn.
-- An upload can be in several tasks.
SELECT job::text, store, blamed, CASE WHEN job <> 'upload' THEN sum(cardinality(files)) ELSE (
    SELECT count(DISTINCT file) FROM tasks u, unnest(u.files) file WHERE u.attempts > 0 AND u.attempts >= $1
        AND (u.job, u.store) = (t.job, t.store) AND u.blamed IS NOT DISTINCT FROM t.blamed) END, min(error) FROM tasks t
WHERE attempts > 0 AND attempts >= $1 AND job::text NOT IN ('copy', 'rescue')
    AND (blamed IS NOT NULL OR starts_with(error, $2)) GROUP BY t.job, 2, 3;

-- name: unevaluated
SELECT (SELECT scope || ':' || name FROM did(did)), min(error)
FROM set_aside, LATERAL (SELECT did FROM pending WHERE id = item[1] OFFSET 0) p WHERE kind = 'pending' AND failures > 0 GROUP BY did;

-- name: set_aside
-- For each step, the items that have failed alone, and the first few by name. Then the loops that keep failing.
SELECT step, items, ARRAY(
    SELECT coalesce(CASE kind
        WHEN 'did' THEN (SELECT scope || ':' || name FROM did(item[1]))
        WHEN 'rule' THEN (SELECT 'rule ' || replace(uuid::text, '-', '') FROM rules WHERE id = item[1])
        WHEN 'store' THEN (SELECT name FROM stores WHERE id = item[1])
        WHEN 'account' THEN (SELECT name FROM accounts WHERE id = item[1]) END, kind || ' ' || item[1])
    FROM set_aside a WHERE a.step = steps.step AND failures > 0 ORDER BY item LIMIT 3), error
FROM (SELECT step, count(*) AS items, min(error) AS error FROM set_aside WHERE kind <> 'pending' AND failures > 0 GROUP BY step) steps
UNION ALL
SELECT 'The ' || role || '''s loop ' || key, 1, array_agg(DISTINCT host), min(value) FROM workers, jsonb_each_text(failing)
WHERE seen_at > catalogue_now() - $1 * interval '1s' GROUP BY role, key;

-- name: refused
SELECT (SELECT name FROM accounts WHERE id = s.account), s.name, m.matches, m.error
FROM (SELECT subscription, count(*) AS matches, min(error) AS error FROM matches
      WHERE due IS NOT NULL AND error IS NOT NULL GROUP BY 1) m
JOIN live_subscriptions s ON s.id = m.subscription ORDER BY m.matches DESC, s.id;

-- name: finite_limits
SELECT name, account, expression, bytes FROM limits JOIN accounts ON id = account WHERE bytes IS NOT NULL ORDER BY 2, 3;

-- name: drawn
-- On each of those limits. One row, since a single process adds up the answers of all cells.
SELECT ARRAY(SELECT drawn_by(payer, stores, true)
             FROM ROWS FROM (jsonb_to_recordset($1) AS (payer integer, stores integer[])) WITH ORDINALITY c (payer, stores, place)
             ORDER BY place);

-- name: being_drained
SELECT name FROM drains JOIN stores ON id = store WHERE NOT emptied;

-- name: hidden
SELECT (SELECT name FROM stores WHERE id = store), count(*)
FROM (SELECT DISTINCT file FROM (SELECT file FROM outages WHERE until > catalogue_now() ORDER BY until DESC LIMIT $1) latest) h,
    LATERAL (
        SELECT min(store) AS store FROM replicas_of(h.file) r WHERE state = 'available'
        HAVING bool_and(EXISTS (
            SELECT FROM outages o WHERE (o.file, o.incarnation) = (r.file, r.incarnation) AND until > catalogue_now()))) sole
GROUP BY store;

-- name: stored
SELECT subject, coalesce(sum(files) FILTER (WHERE part = $1), 0)::bigint,
    coalesce(sum(bytes) FILTER (WHERE part = $1), 0)::bigint, coalesce(sum(bytes) FILTER (WHERE part <> $2), 0)::bigint
FROM counters WHERE kind = 'stored' AND subject = ANY($3::bigint[]) GROUP BY subject;

-- name: held
SELECT coalesce(sum(files), 0)::bigint, coalesce(sum(bytes), 0)::bigint FROM counters WHERE kind = 'charged' AND part = 1;

-- name: copies
-- The last whole minute of ten-second buckets.
SELECT destination, sum(files)::float8 / 60, sum(bytes)::float8 / 60, sum(failed)::float8 / 60 FROM link_totals
WHERE bucket >= date_bin('10s', catalogue_now(), 'epoch') - interval '1 minute' AND bucket < date_bin('10s', catalogue_now(), 'epoch')
GROUP BY destination;

-- name: server
SELECT (SELECT count(*) FROM pg_stat_replication WHERE NOT starts_with(application_name, $1)),
    pg_database_size(current_database()),
    (SELECT coalesce(extract(epoch FROM wall_now() - min(xact_start)), 0)::float8 FROM pg_stat_activity
     WHERE backend_xid IS NOT NULL OR backend_xmin IS NOT NULL),
    (SELECT max(age(datfrozenxid)) FROM pg_database),
    current_setting('synchronous_standby_names') <> '' OR current_setting('kestrel.era', true) IS NOT NULL;

-- name: crossings
SELECT * FROM (SELECT coalesce(sum(commits), 0) AS commits, coalesce(sum(crossings), 0) AS crossings
               FROM workers WHERE seen_at > catalogue_now() - $1 * interval '1s') led,
    (SELECT count(*), greatest(extract(epoch FROM wall_now() - min(prepared)), 0)::float8,
         (array_agg(split_part(gid, ' ', 3)::int ORDER BY prepared))[1]
     FROM pg_prepared_xacts WHERE database = current_database() AND gid LIKE 'kestrel %') prepared;

-- name: due_revision
SELECT revision FROM grid_changes WHERE at < catalogue_now() - $1::interval ORDER BY revision DESC LIMIT 1;
