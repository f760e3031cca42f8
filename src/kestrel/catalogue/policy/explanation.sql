-- name: locks
SELECT part, sum(files)::bigint, sum(bytes)::bigint FROM counters WHERE kind = 'rule' AND subject = $1 GROUP BY part;

-- name: queued
SELECT store, sources, blamed, attempts >= $2, attempts > 0, recall IS NOT NULL,
    sum(cardinality(files)), sum(bytes)::bigint, min(since), min(due), max(attempts), min(error)
FROM tasks WHERE rule = $1 GROUP BY 1, 2, 3, 4, 5, 6;

-- name: buffered
-- As `queued` gives them.
SELECT store, '{}'::int[], store, true, true, false, files, bytes, coalesce(failing_since, sick_writing_since, catalogue_now()), catalogue_now(),
    CASE WHEN failing_since IS NULL THEN 0 ELSE 2 END, s.name || ' ' || $3::text
FROM buffered b JOIN stores s ON s.id = b.store WHERE rule = $1 AND (store = ANY($2::int[]) OR failing_since IS NOT NULL);

-- name: work_left
-- At each store: the work that is done before ours ends, if rules share equally. And our own.
WITH backlog AS MATERIALIZED (
    SELECT store, rule, sum(size + bytes / $3::float8) AS cost FROM tickets WHERE store = ANY($2::int[]) GROUP BY 1, 2)
SELECT store, (SELECT sum(least(other.cost, own.cost)) FROM backlog other WHERE other.store = own.store), own.cost
FROM backlog own WHERE rule = $1;

-- name: ended
-- The work that each store has taken, for each bucket of the last $3 seconds.
SELECT destination, extract(epoch FROM catalogue_now() - bucket)::float8, sum(files)::bigint, sum(files + bytes / $2::float8)
FROM link_totals WHERE bucket > catalogue_now() - make_interval(secs => $3) AND destination = ANY($1::int[]) AND files > 0
GROUP BY destination, bucket;

-- name: stuck
(SELECT id FROM tasks WHERE rule = $1 AND attempts > 0 LIMIT $4)
UNION (SELECT id FROM hindered_tasks($1, $2, $3) LIMIT $4);

-- name: for_file
SELECT t.id FROM locks_of($1) l JOIN tasks t USING (rule, store) WHERE l.store = $2 AND $1 = ANY(t.files);

-- name: on_link
SELECT id FROM tickets WHERE store = $2 AND $1 = ANY(sources);

-- name: tasks
SELECT t.files, t.id, t.store, replace(r.uuid::text, '-', ''), (SELECT name FROM accounts WHERE id = r.account),
    r.activity, r.priority, t.since, t.due, t.attempts, t.error, t.blamed
FROM tasks t JOIN rules r ON r.id = t.rule WHERE t.id = ANY($1::bigint[]) AND r.ended IS NOT TRUE ORDER BY t.id;
