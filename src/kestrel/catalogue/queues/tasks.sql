-- name: enqueue
INSERT INTO tasks (job, store, urgency, rule, account, due, sources, files, bytes)
SELECT job, store, urgency, rule, account, coalesce(due, catalogue_now()), sources::int[], files::bigint[], bytes
FROM unnest($1::task_job[], $2::int[], $3::smallint[], $4::bigint[], $5::int[], $6::timestamptz[], $7::text[], $8::text[],
    $9::bigint[]) new (job, store, urgency, rule, account, due, sources, files, bytes);

-- name: claim
-- Hops through the index from store to store, so idle stores cost nothing and a long queue is not read.
WITH RECURSIVE waiting (store) AS (
    SELECT min(store) FROM tasks WHERE job = $1 AND job <> 'copy' AND holder IS NULL
    UNION ALL
    SELECT (SELECT min(store) FROM tasks WHERE job = $1 AND job <> 'copy' AND holder IS NULL AND store > waiting.store)
    FROM waiting WHERE store IS NOT NULL),
rooms AS (
    SELECT store, $3::int - coalesce(($5::int[])[array_position($4::int[], store)], 0) AS room
    FROM waiting WHERE store IS NOT NULL),
heads AS (
    SELECT head.*, room, sum(size) OVER (PARTITION BY store ORDER BY urgency, due, head.id) - size AS ahead
    FROM rooms, LATERAL (
        SELECT id, urgency, due, cardinality(files) AS size FROM tasks
        WHERE job = $1 AND job <> 'copy' AND holder IS NULL AND store = rooms.store AND urgency IN (0, 1, 2) AND due <= catalogue_now()
        ORDER BY urgency, due LIMIT greatest(room, 0)) head),
turns AS (
    SELECT id, sum(size) OVER (ORDER BY ahead, urgency, due, id) - size AS before FROM heads WHERE ahead < room)
UPDATE tasks SET holder = $2 WHERE id = ANY(ARRAY(
    SELECT id FROM tasks WHERE id = ANY(ARRAY(SELECT id FROM turns WHERE before < $6::int)) AND coalesce(holder, 0) = 0
    FOR NO KEY UPDATE SKIP LOCKED))
RETURNING id, job, store, urgency, rule, account, files, bytes, since, attempts;

-- name: deletions_since
WITH wanted AS (SELECT * FROM unnest($1::bigint[], $2::int[], $3::timestamptz[]) wanted (file, store, since))
SELECT file, store, max(t.since)
FROM (SELECT store, min(since) AS since FROM wanted GROUP BY store) one_store,
    LATERAL (SELECT since, file FROM tasks, unnest(files) file
             WHERE job = 'reap' AND store = one_store.store AND since > one_store.since) t
WHERE (file, store) IN (SELECT file, store FROM wanted)
GROUP BY 1, 2;

-- name: finish
DELETE FROM tasks WHERE id = ANY($2::bigint[]) AND coalesce(holder, 0) = $1::bigint;

-- name: postpone
-- A copy's destination answers for the waits that follow its own failures, and for the tries between two of those.
UPDATE tasks t SET holder = NULL, deaths = 0, files = new.files::bigint[], due = catalogue_now() + make_interval(secs => delay),
    bytes = CASE WHEN cardinality(new.files::bigint[]) = cardinality(t.files) THEN t.bytes
        ELSE (SELECT coalesce(sum(d.bytes), 0) FROM dids_of(new.files::bigint[]) d) END,
    attempts = attempts + failures, urgency = CASE WHEN pressing THEN 0 ELSE urgency END,
    error = CASE WHEN failures <> 0 OR attempts = 0 THEN new.error ELSE t.error END,
    blamed = CASE WHEN failures <> 0 OR attempts = 0 THEN new.blamed ELSE t.blamed END,
    (excused, excused_attempts) = (
        SELECT excused + CASE WHEN was AND stays THEN '0' ELSE catalogue_now() - due END
                + CASE WHEN stays THEN '0' ELSE make_interval(secs => delay) END,
            excused_attempts + CASE WHEN stays THEN 0 ELSE failures END
        FROM (SELECT (attempts > 0 AND t.blamed = store AND strpos(t.error, no_room) = 0) IS TRUE) earlier (was),
            LATERAL (SELECT CASE WHEN failures = 0 THEN was
                ELSE new.blamed = store AND strpos(new.error, no_room) = 0 END) latest (stays))
FROM unnest($1::bigint[], $2::bigint[], $3::text[], $4::float8[], $5::int[], $6::text[], $7::int[], $8::bool[], $9::text[])
    new (worker, id, files, delay, failures, error, blamed, pressing, no_room)
WHERE t.id = new.id AND coalesce(t.holder, 0) = new.worker
RETURNING t.rule, t.attempts;

-- name: free_orphans
-- A task that has outlasted five workers may be what ends them. It rests, twice as long each time, up to an hour.
-- The rests are random, so that it parts from the sound tasks that were held with it.
UPDATE tasks SET holder = NULL, deaths = least(deaths + (holder <> $2)::int, 20),
    due = CASE WHEN holder <> $2 AND deaths >= 4
        THEN catalogue_now() + make_interval(secs => least(10 * 2 ^ (deaths - 4), 3600) * (1 + random()) / 2) ELSE due END,
    error = CASE WHEN holder <> $2 AND deaths >= 4 THEN 'Several processes in a row ended while they worked on it.' ELSE error END
WHERE id = ANY(ARRAY(
    SELECT id FROM tasks t WHERE holder IS NOT NULL AND job = $1
        AND CASE WHEN holder = $2 THEN id NOT IN (SELECT unnest($3::bigint[]))
                 ELSE NOT EXISTS (SELECT FROM workers w WHERE w.id = t.holder) END
    FOR NO KEY UPDATE SKIP LOCKED));
