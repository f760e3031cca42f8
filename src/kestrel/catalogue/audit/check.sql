-- name: every_counter_equals_a_recount
WITH present AS MATERIALIZED (SELECT file, store FROM replicas WHERE state = 'available'),
copies AS MATERIALIZED (SELECT file, count(*) AS copies, min(store) AS store FROM present GROUP BY file),
counted (kind, subject, part, file) AS (
    SELECT 'content', dataset, 0, file FROM contents
    UNION ALL SELECT 'present', dataset, store, file FROM contents JOIN present USING (file)
    UNION ALL SELECT 'usage', account, store, file FROM locks WHERE store > 0
    UNION ALL SELECT 'stored', store,
        CASE WHEN state = 'available' THEN 0 WHEN state IN ('uploading', 'copying', 'archiving') THEN 1 ELSE 2 END, file
        FROM replicas
    UNION ALL SELECT 'rule', l.rule,
        CASE WHEN l.store < 0 THEN 3 WHEN p.file IS NOT NULL THEN 0
             WHEN c.file IS NULL AND f.state = 'registered' THEN 2 ELSE 1 END, l.file
        FROM locks l JOIN dids f ON f.id = l.file LEFT JOIN present p USING (file, store) LEFT JOIN copies c USING (file)
    UNION ALL SELECT 'held', f.owner, c.store, c.file FROM copies c JOIN dids f ON f.id = c.file
        WHERE copies = 1 AND NOT EXISTS (SELECT FROM locks l WHERE l.file = c.file AND l.store > 0)
    UNION ALL SELECT 'lost', owner, 0, id FROM dids f
        WHERE kind = 'file' AND state = 'registered' AND NOT EXISTS (SELECT FROM copies c WHERE c.file = f.id)),
recount AS (
    SELECT c.kind::counter_kind, subject, part, count(*) AS files, sum(f.bytes) AS bytes
    FROM counted c JOIN dids f ON f.id = c.file GROUP BY c.kind, subject, part),
whole AS (
    SELECT * FROM recount UNION ALL
    SELECT 'charged', subject, (kind = 'held')::int, sum(files), sum(bytes) FROM recount
    WHERE kind IN ('usage', 'held') GROUP BY kind, subject)
SELECT kind, subject, part, t.files, t.bytes, r.files AS recounted_files, r.bytes AS recounted_bytes
FROM totals t FULL JOIN whole r USING (kind, subject, part)
WHERE (coalesce(t.files, 0), coalesce(t.bytes, 0)) <> (coalesce(r.files, 0), coalesce(r.bytes, 0));

-- name: no_last_copy_was_deleted
SELECT scope, name FROM dids f WHERE kind = 'file' AND state = 'registered'
    AND NOT EXISTS (SELECT FROM replicas r WHERE r.file = f.id AND r.state IN ('available', 'bad'));

-- name: only_registered_files_are_available
SELECT file, store FROM replicas r LEFT JOIN dids f ON f.id = r.file
WHERE f.id IS NULL OR (r.state = 'available' AND (f.state <> 'registered' OR r.verified_at IS NULL));

-- name: a_store_has_one_available_replica_of_a_file
SELECT file, store FROM replicas WHERE state = 'available' GROUP BY file, store HAVING count(*) > 1;

-- name: datasets_hold_live_files
SELECT dataset, file FROM contents c
WHERE NOT EXISTS (SELECT FROM names f WHERE f.id = c.file AND f.kind = 'file')
    OR NOT EXISTS (SELECT FROM collections d WHERE d.id = c.dataset);

-- name: every_file_under_a_rule_has_its_locks_or_is_pending
WITH covered AS (SELECT r.id AS rule, r.clauses, b.did FROM rules r, beneath(r.did) b WHERE NOT r.ended),
settled AS (
    SELECT rule, did, (SELECT sum((clause ->> 'copies')::int) FROM jsonb_array_elements(clauses) clause) AS copies
    FROM covered WHERE rule NOT IN (
        SELECT rule FROM pending WHERE rule IS NOT NULL
        UNION SELECT c.rule FROM covered c JOIN pending p ON p.did = c.did AND p.rule IS NULL)),
owed AS (
    SELECT rule, file, copies FROM settled JOIN contents ON dataset = did
    UNION ALL SELECT rule, id, copies FROM settled JOIN names ON id = did AND kind = 'file')
SELECT rule, file, copies, coalesce(made, 0) AS made FROM owed
LEFT JOIN (SELECT file, rule, count(*) AS made FROM locks WHERE NOT leaving GROUP BY 1, 2) l USING (file, rule)
WHERE coalesce(made, 0) < copies;

-- name: every_lock_has_a_live_rule_or_is_pending
WITH covered AS MATERIALIZED (SELECT r.id AS rule, b.did FROM rules r, beneath(r.did) b WHERE NOT r.ended),
owed AS (SELECT rule, file FROM covered JOIN contents ON dataset = did UNION ALL SELECT rule, did FROM covered)
SELECT l.rule, l.file FROM locks l
WHERE NOT EXISTS (SELECT FROM owed o WHERE (o.rule, o.file) = (l.rule, l.file))
    AND NOT EXISTS (SELECT FROM pending p WHERE p.rule = l.rule)
    AND NOT EXISTS (SELECT FROM pending p WHERE p.rule IS NULL AND CASE WHEN p.files IS NOT NULL THEN l.file = ANY(p.files)
        ELSE EXISTS (SELECT FROM beneath(p.did) b JOIN contents c ON c.dataset = b.did WHERE c.file = l.file) END);

-- name: every_missing_copy_is_queued
SELECT l.rule, l.file, l.store FROM locks l
WHERE l.store > 0
    AND NOT EXISTS (SELECT FROM replicas r
                    WHERE (r.file, r.store) = (l.file, l.store) AND r.state IN ('available', 'archiving'))
    AND EXISTS (SELECT FROM replicas r WHERE r.file = l.file AND r.state = 'available')
EXCEPT SELECT rule, unnest(files), store FROM tasks WHERE job = 'copy';

-- name: every_unfinished_replica_is_queued
SELECT file, store, CASE state WHEN 'uploading' THEN 'upload' WHEN 'copying' THEN 'copy' ELSE 'archive' END AS job
FROM replicas WHERE state IN ('uploading', 'copying', 'archiving')
EXCEPT SELECT unnest(files), store, job::text FROM tasks;

-- name: every_spare_replica_is_queued
WITH unmet AS MATERIALIZED (
    SELECT DISTINCT file FROM locks l WHERE NOT EXISTS (
        SELECT FROM replicas r WHERE (r.file, r.store) = (l.file, l.store) AND r.state = 'available')),
unwanted AS (
    SELECT file, store, incarnation FROM replicas WHERE state IN ('leftover', 'deleting')
    UNION ALL SELECT file, store, incarnation FROM replicas r WHERE state = 'bad' AND (
        NOT EXISTS (SELECT FROM locks l WHERE (l.file, l.store) = (r.file, r.store))
        OR EXISTS (SELECT FROM replicas n WHERE (n.file, n.store) = (r.file, r.store) AND n.state = 'available'))
    UNION ALL SELECT file, store, incarnation FROM replicas r WHERE state = 'available' AND cached_at IS NULL
        AND NOT EXISTS (SELECT FROM locks l WHERE (l.file, l.store) = (r.file, r.store))
        AND NOT EXISTS (SELECT FROM unmet u WHERE u.file = r.file))
SELECT file, store FROM unwanted r JOIN dids f ON f.id = r.file
WHERE f.state IN ('erased', 'abandoned') OR EXISTS (
    SELECT FROM replicas o WHERE o.file = r.file AND o.incarnation <> r.incarnation AND o.state = 'available')
EXCEPT SELECT unnest(files), store FROM tasks WHERE job = 'reap';

-- name: every_reservation_awaits_pending_work
SELECT rule, store, bytes FROM reservations
WHERE rule NOT IN (SELECT rule FROM pending WHERE rule IS NOT NULL UNION SELECT unnest(rules) FROM stirred);
