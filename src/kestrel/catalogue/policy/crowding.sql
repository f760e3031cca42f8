-- name: waiting
SELECT rule, store, sum(bytes)::bigint, min(since) < catalogue_now() - $2::interval, bool_or(strpos(error, $3) > 0) FROM tasks
WHERE attempts > 0 AND rule IS NOT NULL AND job::text = 'copy' AND blamed = store AND blamed = ANY($1::int[]) GROUP BY 1, 2;

-- name: failing
SELECT rule, store, min(since + excused), bool_or(strpos(error, $3) > 0) FROM tasks
WHERE attempts > 0 AND (attempts - excused_attempts >= $1 OR strpos(error, $3) > 0) AND rule IS NOT NULL
    AND job::text = 'copy' AND blamed = store AND strpos(error, $2) = 0
GROUP BY 1, 2;

-- name: has_waited
SELECT EXISTS (SELECT FROM tasks WHERE rule = $1 AND attempts > 0 AND blamed = store AND store = ANY($2::int[])
               AND since < catalogue_now() - $3::interval);

-- name: queued
-- By store: the bytes that the rule has yet to copy, whether any has been turned away, and some of the files.
SELECT store, sum(bytes)::bigint, bool_or(attempts > 0 AND blamed = store) IS TRUE, (array_agg(files[1]))[:$2]
FROM tasks WHERE rule = $1 AND job::text = 'copy' GROUP BY 1;

-- name: live
-- A rule whose locks are being moved may have left the store already.
SELECT * FROM rules r WHERE id = ANY($1::bigint[]) AND ended IS NOT TRUE
    AND NOT EXISTS (SELECT FROM pending p WHERE p.rule = r.id);
