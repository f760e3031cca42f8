-- name: clamp_beats
-- A worker that died while the clock was ahead would otherwise keep its tasks.
UPDATE workers SET seen_at = now() WHERE id IN (
    SELECT id FROM workers WHERE seen_at > clock_timestamp() + '10 seconds' FOR UPDATE SKIP LOCKED);

-- name: reading
SELECT max(reading) FROM setbacks;

-- name: forget
DELETE FROM setbacks WHERE noticed_at NOT BETWEEN now() - $1::interval AND now() + $1;

-- name: take_uploads
UPDATE tasks SET since = now(), due = now() WHERE id IN (
    SELECT id FROM tasks WHERE job = 'upload' AND since > clock_timestamp() LIMIT $1 FOR NO KEY UPDATE SKIP LOCKED)
RETURNING files;

-- name: hasten
-- $1 is the latest time for which a retry can have been set. A wait of under a minute is left to run out.
WITH queued AS (
    UPDATE tasks SET since = least(since, now()), due = CASE WHEN due <= $1 THEN now() ELSE due END WHERE id IN (
        SELECT id FROM tasks
        WHERE CASE WHEN since > clock_timestamp() THEN job <> 'upload'
            ELSE error IS NOT NULL AND due BETWEEN now() + '1 minute' AND $1 END
        FOR NO KEY UPDATE SKIP LOCKED)),
short AS (
    UPDATE rules SET updated_at = now() WHERE id IN (
        SELECT id FROM rules WHERE shortfall IS NOT NULL AND updated_at > clock_timestamp()
        FOR NO KEY UPDATE SKIP LOCKED))
UPDATE pending SET turn = now() WHERE id IN (
    SELECT id FROM pending WHERE NOT bulk AND turn > now() + '1 minute' FOR UPDATE SKIP LOCKED);

-- name: hasten_policy
WITH matched AS (
    UPDATE matches SET due = now() WHERE (subscription, did) IN (
        SELECT subscription, did FROM matches WHERE due > now() + '1 minute' FOR UPDATE SKIP LOCKED))
UPDATE drains SET pass_from = now() WHERE store IN (
    SELECT store FROM drains WHERE pass_from > now() + '1 minute' FOR UPDATE SKIP LOCKED);
