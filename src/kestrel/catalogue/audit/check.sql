-- name: cuts
-- The ends of the next $3 ranges of $2 ids each, from $1 on. There are fewer if the last range is among them.
WITH RECURSIVE cuts (id, n) AS (
    SELECT $1::bigint, 0
    UNION ALL SELECT (SELECT id FROM page_of_ids(cuts.id, 9223372036854775807, $2::bigint + 1) OFFSET $2), n + 1
    FROM cuts WHERE id IS NOT NULL AND n < $3)
SELECT id FROM cuts WHERE id IS NOT NULL AND n > 0 ORDER BY n

-- name: among
-- Stands before `recount` in place of `in_range`, for the files whose ids are in $1.
WITH files AS (SELECT * FROM dids_of($1::bigint[])),
replicas AS (SELECT file, incarnation, store, state, verified_at, read_at, keep_until, cached_at FROM replicas_of_all($1)),
locks AS (SELECT * FROM locks_of_all($1)),
contents AS (SELECT * FROM datasets_of_all($1))

-- name: in_range
-- Stands before each statement below, and narrows its per-file tables to the ids from $1 up to $2.
-- `replicas` and `locks` have no index, so an EXISTS on them must not stand under an OR, where it cannot be a join.
WITH files AS MATERIALIZED (SELECT * FROM dids_between($1, $2::bigint - 1)),
states AS MATERIALIZED (SELECT * FROM states_between($1, $2 - 1)),
replicas AS (
    SELECT f.file, incarnation, store, state, verified_at, read_at, keep_until, cached_at
    FROM states f, replicas_in(f.file, noted, f.replicas)),
locks AS (SELECT file, l.* FROM states f, unpacked_locks(f.locks) l),
contents AS MATERIALIZED (SELECT * FROM contents_between($1, $2 - 1)),
queued AS NOT MATERIALIZED (
    SELECT job, store, rule, file FROM tasks, unnest(tasks.files) file
    WHERE $1 <= ANY(tasks.files) AND $2 > ANY(tasks.files) AND file >= $1 AND file < $2),
covering AS (
    SELECT r.id AS rule, r.clauses, up.did AS dataset
    FROM above(ARRAY(SELECT DISTINCT dataset FROM contents)) up,
        LATERAL (SELECT id, clauses FROM rules WHERE did = up.ancestor AND NOT ended OFFSET 0) r),
direct AS (
    SELECT r.id AS rule, clauses, did FROM rules r JOIN files f ON f.id = did AND kind = 'file'
    WHERE did >= $1 AND did < $2 AND NOT ended)

-- name: recount
-- What the files add to any counter.
WITH placed AS MATERIALIZED (
    SELECT file, incarnation, store, r.state, keep_until, cached_at, bytes, coalesce(read_at, verified_at) IS NULL AS unwritten
    FROM replicas r JOIN files f ON f.id = r.file),
present AS NOT MATERIALIZED (SELECT file, store, bytes FROM placed WHERE state = 'available'),
summary AS MATERIALIZED (
    SELECT id AS file, bytes, owner, keeper, copies IS NULL AND state = 'registered' AS lost, kind
    FROM files f LEFT JOIN (SELECT file, count(*) AS copies FROM present GROUP BY file) c ON c.file = f.id),
locked AS (
    SELECT rule, account, l.store, count(*) AS files, sum(f.bytes) AS bytes,
        CASE WHEN l.store < 0 THEN 3 WHEN p.file IS NOT NULL THEN 0 WHEN lost THEN 2 ELSE 1 END AS status
    FROM locks l JOIN summary f USING (file) LEFT JOIN present p ON (p.file, p.store) = (l.file, l.store)
    WHERE account <> 0  -- `Lock.at_stop`.
    GROUP BY rule, account, l.store, status),
held AS MATERIALIZED (
    SELECT DISTINCT ON (file) file, store FROM placed p
    WHERE state = 'available' AND NOT EXISTS (SELECT FROM locks l WHERE l.file = p.file AND l.store > 0)
    ORDER BY file, cached_at <= 'epoch' NULLS FIRST, keep_until IS NULL, store),
fresh AS (
    SELECT file, store FROM placed p WHERE keep_until IS NOT NULL AND state NOT IN ('bad', 'leftover', 'deleting')
        AND NOT EXISTS (SELECT FROM locks l WHERE (l.file, l.store) = (p.file, p.store))
    EXCEPT TABLE held),
waiting AS (
    SELECT file, store FROM kept_waiting(ARRAY(
        SELECT file FROM (SELECT file, store FROM present EXCEPT SELECT file, store FROM locks) loose)) WHERE counted),
spare AS (
    SELECT file, store, owner, bytes FROM fresh JOIN present USING (file, store) JOIN summary USING (file, bytes)
    WHERE file IN (SELECT file FROM locks JOIN present USING (file, store))),
unlocked AS (
    SELECT u.kind, charge, coalesce(CASE u.kind WHEN 'held' THEN keeper END, owner) AS owner, store,
        count(*) AS files, sum(bytes) AS bytes
    FROM (SELECT *, 'held' AS kind, 1 AS charge FROM held UNION ALL SELECT *, 'held', 1 FROM waiting
          UNION ALL SELECT *, 'fresh', 2 FROM fresh) u
    JOIN summary USING (file) GROUP BY 1, 2, 3, 4),
to_be_copied AS (
    SELECT file, store, bytes FROM placed p WHERE state = 'uploading' AND (
        SELECT attempt::jsonb ->> 'seal' FROM replica_notes n WHERE (n.file, n.incarnation) = (p.file, p.incarnation))
        IS DISTINCT FROM 'move'
    EXCEPT SELECT file, store, bytes FROM placed WHERE state IN ('available', 'archiving')),
recount (kind, subject, part, files, bytes) AS (
    SELECT 'content', dataset, 0, count(*), sum(bytes) FROM contents JOIN summary USING (file) GROUP BY dataset
    UNION ALL SELECT 'present', dataset, store, count(*), sum(bytes) FROM contents JOIN present USING (file) GROUP BY 2, 3
    UNION ALL SELECT 'stored', store,
        CASE WHEN state = 'available' THEN 0 WHEN state IN ('uploading', 'copying', 'archiving') THEN 1
            WHEN unwritten THEN 3 ELSE 2 END,
        count(*), sum(bytes) FROM placed GROUP BY store, state, unwritten
    UNION ALL SELECT 'stored', store, 4, 1, bytes FROM to_be_copied
    UNION ALL SELECT 'rule', rule, status, files, bytes FROM locked
    UNION ALL SELECT 'usage', account, store, files, bytes FROM locked WHERE store > 0
    UNION ALL SELECT 'charged', account, 0, files, bytes FROM locked WHERE store > 0
    UNION ALL SELECT kind, owner, store, files, bytes FROM unlocked
    UNION ALL SELECT 'charged', owner, charge, files, bytes FROM unlocked
    UNION ALL SELECT 'spare', owner, store, count(*), sum(bytes) FROM spare GROUP BY owner, store
    UNION ALL SELECT 'lost', owner, 0, count(*), sum(bytes) FROM summary WHERE lost AND kind = 'file'
        AND NOT EXISTS (SELECT FROM write_offs w WHERE w.file = summary.file AND NOT wanted) GROUP BY owner)

-- name: added
-- To the counters whose subjects are below $2, or else to the others.
SELECT kind, subject, part, sum(files)::bigint, coalesce(sum(bytes), 0)::bigint FROM recount
WHERE (subject < $2::bigint) = $3 GROUP BY 1, 2, 3

-- name: surpluses
-- The counters whose subjects are in the range, less the recount.
SELECT kind, subject, part, sum(files)::bigint, coalesce(sum(bytes), 0)::bigint FROM (
    SELECT kind::text, subject, part, files, bytes FROM counters
    WHERE kind = ANY(enum_range(NULL::counter_kind)) AND subject >= $1 AND subject < $2
    UNION ALL SELECT kind, subject, part, -files, -bytes FROM recount) both_sides
GROUP BY 1, 2, 3 HAVING sum(files) <> 0 OR sum(bytes) <> 0

-- Each statement from here on is named for an invariant, and lists its breaches.

-- name: no_last_copy_was_deleted
SELECT scope, name FROM files f WHERE kind = 'file' AND state = 'registered'
    AND NOT EXISTS (SELECT FROM replicas r WHERE r.file = f.id AND r.state IN ('available', 'archiving', 'bad'))
    AND NOT EXISTS (SELECT FROM write_offs w WHERE w.file = f.id)

-- name: every_written_off_file_is_lost_or_queued
SELECT scope, name FROM write_offs w JOIN files f ON f.id = w.file WHERE w.file >= $1 AND w.file < $2 AND f.state <> 'registered'
UNION SELECT scope, name FROM write_offs w JOIN files f ON f.id = w.file JOIN replicas r USING (file)
WHERE r.state = 'available' AND NOT EXISTS (SELECT FROM returned_files q WHERE q.file = w.file)

-- name: only_registered_files_are_available
SELECT file, store FROM replicas r LEFT JOIN files f ON f.id = r.file
WHERE f.id IS NULL OR (r.state = 'available' AND (f.state <> 'registered' OR r.verified_at IS NULL))

-- name: a_store_has_one_available_replica_of_a_file
SELECT file, store FROM replicas WHERE state = 'available' GROUP BY file, store HAVING count(*) > 1

-- name: every_file_has_a_state_that_names_its_datasets
SELECT coalesce(id, s.file, c.file) AS file FROM (SELECT id FROM files WHERE kind = 'file') f
FULL JOIN states s ON s.file = id
FULL JOIN (SELECT file, string_agg(int8send(dataset), '' ORDER BY dataset) AS datasets FROM contents GROUP BY file) c
    ON c.file = s.file
WHERE id IS NULL OR s.datasets IS DISTINCT FROM coalesce(c.datasets, '')

-- name: every_packed_file_is_found_by_each_way
SELECT * FROM faults_of_packs($1, $2 - 1)

-- name: every_replica_is_in_the_list_of_its_store
SELECT file, store FROM replicas r LEFT JOIN (
    SELECT store AS of_store, block, bits FROM store_files
    WHERE store = ANY(ARRAY(SELECT DISTINCT store FROM replicas)) AND block BETWEEN $1 >> 9 AND $2 >> 9) listed
    ON (of_store, block) = (r.store, r.file >> 9)
WHERE get_bit(bits, (file & 511)::int) IS DISTINCT FROM 1
EXCEPT SELECT unnest(files), unnest(stores) FROM store_changes WHERE $1 <= ANY(files) AND $2 > ANY(files)

-- name: datasets_hold_live_files
SELECT dataset, file FROM contents c
WHERE NOT EXISTS (SELECT FROM files f WHERE f.id = c.file AND f.kind = 'file' AND f.state IN ('provisional', 'registered'))
UNION SELECT dataset, file FROM contents WHERE dataset IN (
    SELECT dataset FROM (SELECT DISTINCT dataset FROM contents OFFSET 0) c
    WHERE (SELECT id FROM collections WHERE id = c.dataset) IS NULL OFFSET 0)

-- name: every_file_under_a_rule_has_its_locks_or_is_pending
WITH unsettled AS (
    SELECT rule FROM pending WHERE rule IS NOT NULL
    UNION SELECT r.id FROM above(ARRAY(SELECT DISTINCT did FROM pending WHERE rule IS NULL)) up,
        LATERAL (SELECT id FROM rules WHERE did = up.ancestor AND NOT ended OFFSET 0) r),
settled AS MATERIALIZED (
    SELECT rule, did, (SELECT sum((clause ->> 'copies')::int) FROM jsonb_array_elements(clauses) clause) AS copies
    FROM (TABLE covering UNION ALL TABLE direct) r (rule, clauses, did)
    WHERE NOT EXISTS (SELECT FROM unsettled u WHERE u.rule = r.rule)),
owed AS (
    SELECT rule, file, copies FROM settled JOIN contents ON dataset = did
    UNION ALL SELECT rule, id, copies FROM settled JOIN files ON id = did
    WHERE kind = 'file' AND state IN ('provisional', 'registered'))
SELECT rule, file, copies, coalesce(made, 0) AS made FROM owed
LEFT JOIN (SELECT file, rule, count(*) AS made FROM locks WHERE NOT leaving GROUP BY 1, 2) l USING (file, rule)
WHERE coalesce(made, 0) < copies

-- name: every_lock_has_a_live_rule_or_is_pending
WITH owed AS (SELECT rule, file FROM covering JOIN contents USING (dataset) UNION ALL SELECT rule, did FROM direct),
awaited AS (
    SELECT unnest(p.files) AS file FROM pending p WHERE rule IS NULL
    UNION ALL SELECT file FROM contents WHERE dataset IN (
        SELECT b.did FROM pending p, beneath(p.did) b WHERE p.rule IS NULL AND p.files IS NULL))
SELECT l.rule, l.file FROM locks l
WHERE NOT EXISTS (SELECT FROM owed o WHERE (o.rule, o.file) = (l.rule, l.file))
    AND NOT EXISTS (SELECT FROM pending p WHERE p.rule = l.rule)
    AND NOT EXISTS (SELECT FROM awaited a WHERE a.file = l.file)

-- name: every_missing_copy_is_queued
SELECT l.rule, l.file, l.store FROM locks l
WHERE l.store > 0 AND NOT l.leaving
    AND NOT EXISTS (SELECT FROM replicas r
                    WHERE (r.file, r.store) = (l.file, l.store) AND r.state IN ('available', 'archiving'))
    AND EXISTS (SELECT FROM replicas r WHERE r.file = l.file AND r.state = 'available')
EXCEPT SELECT rule, file, store FROM queued WHERE job = 'copy'

-- name: every_unfinished_replica_is_queued
SELECT file, store, CASE state WHEN 'uploading' THEN 'upload' WHEN 'copying' THEN 'copy' ELSE 'archive' END AS job
FROM replicas WHERE state IN ('uploading', 'copying', 'archiving')
EXCEPT SELECT file, store, job::text FROM queued

-- name: every_open_upload_has_its_record
SELECT file, store FROM replicas r WHERE state = 'uploading' AND (
    SELECT attempt::jsonb ->> 'stage' IN ('open', 'pending') FROM replica_notes n
    WHERE (n.file, n.incarnation) = (r.file, r.incarnation)) IS NOT TRUE

-- name: every_spare_replica_is_queued
WITH unmet AS MATERIALIZED (
    SELECT DISTINCT file FROM locks l WHERE NOT EXISTS (
        SELECT FROM replicas r WHERE (r.file, r.store) = (l.file, l.store) AND r.state = 'available')),
irreplaceable AS MATERIALIZED (
    SELECT file, min(store) AS store FROM replicas r WHERE state = 'available' AND cached_at IS NULL
        AND NOT EXISTS (SELECT FROM locks l WHERE l.file = r.file)
    GROUP BY file HAVING count(*) = 1),
unwanted AS (
    SELECT file, store, incarnation FROM replicas WHERE state IN ('leftover', 'deleting')
    UNION ALL SELECT file, store, incarnation FROM replicas r WHERE state = 'bad'
        AND NOT EXISTS (SELECT FROM locks l WHERE (l.file, l.store) = (r.file, r.store))
    UNION ALL SELECT file, store, incarnation FROM replicas r WHERE state = 'bad'
        AND EXISTS (SELECT FROM replicas n WHERE (n.file, n.store) = (r.file, r.store) AND n.state = 'available')
    UNION ALL SELECT file, store, incarnation FROM replicas r WHERE state = 'available' AND coalesce(cached_at <= 'epoch', true)
        AND NOT EXISTS (SELECT FROM irreplaceable i WHERE (i.file, i.store) = (r.file, r.store))
        AND NOT EXISTS (SELECT FROM locks l WHERE (l.file, l.store) = (r.file, r.store))
        AND NOT EXISTS (SELECT FROM unmet u WHERE u.file = r.file))
SELECT file, store FROM unwanted r JOIN files f ON f.id = r.file WHERE f.state IN ('erased', 'abandoned')
UNION SELECT file, store FROM unwanted r WHERE EXISTS (
    SELECT FROM replicas o WHERE o.file = r.file AND o.incarnation <> r.incarnation AND o.state = 'available')
    AND NOT EXISTS (SELECT FROM write_offs w WHERE w.file = r.file)
EXCEPT SELECT file, store FROM queued WHERE job = 'reap'

-- name: every_reservation_awaits_pending_work
SELECT rule, store, bytes FROM reservations r WHERE rule >= $1 AND rule < $2
    AND NOT EXISTS (SELECT FROM pending p WHERE p.rule = r.rule)
    AND NOT EXISTS (SELECT FROM (SELECT unnest(rules) FROM stirred) s (rule) WHERE s.rule = r.rule)
    AND r.rule NOT IN (SELECT item[1] FROM set_aside WHERE kind = 'rule')

-- name: nothing_was_erased_under_a_rule
-- A drain's rule follows its file a moment later.
SELECT f.scope, f.name, r.uuid AS rule FROM rules r JOIN files f ON f.id = r.did
WHERE r.did >= $1 AND r.did < $2 AND NOT r.ended AND f.state IN ('erased', 'abandoned')
    AND NOT EXISTS (SELECT FROM drain_moves m WHERE (m.file, m.rule) = (r.did, r.id))

-- name: every_order_to_erase_has_its_right_or_is_to_be_reviewed
-- Only its home reviews it.
SELECT f.scope, f.name, g.name AS giver FROM erasures e JOIN files f ON f.id = e.did
LEFT JOIN scopes s ON s.name = f.scope LEFT JOIN accounts g ON g.id = e.giver
WHERE e.did >= $1 AND e.did < $2 AND f.state IN ('provisional', 'registered') AND (e.stage <> 'scheduled' OR e.due > catalogue_now())
    AND e.did >> 48 = (SELECT id FROM this_cell)
    AND (g.status = 'active' AND (g.admin OR g.id IN (f.owner, s.account)) AND e.account IN (f.owner, s.account)) IS NOT TRUE
    AND NOT EXISTS (SELECT FROM order_reviews v WHERE v.account IN (e.account, e.giver))
