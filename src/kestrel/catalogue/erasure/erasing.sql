-- name: take_due
SELECT did, person, (SELECT kind FROM dids WHERE id = did) FROM erasures
WHERE stage = $1 AND due <= now() ORDER BY due LIMIT $2 FOR UPDATE SKIP LOCKED;

-- name: watch_clock
WITH earlier AS (SELECT reading FROM clock WHERE reading NOT BETWEEN now() - interval '10 seconds' AND now() FOR UPDATE)
UPDATE clock SET reading = now() FROM earlier RETURNING now() - earlier.reading;

-- name: extend_windows
UPDATE erasures SET due = greatest(due, least(due + $1::interval, now() + $2::interval)) WHERE stage = 'window';

-- name: gates
SELECT DISTINCT c.id FROM above($1::bigint[] || ARRAY(SELECT DISTINCT dataset FROM contents WHERE file = ANY($1))) up
JOIN collections c ON c.id = up.ancestor;

-- name: restart_windows
UPDATE erasures e SET window_from = restarted, due = greatest(due, restarted + $2::interval)
FROM unnest($1::bigint[]) subject, window_restart(subject) restarted
WHERE e.did = subject AND restarted > e.window_from RETURNING e.did, e.due > now();

-- name: erase_collections
WITH erased AS (UPDATE dids SET state = 'erased' WHERE id = ANY($1::bigint[])),
final AS (UPDATE erasures SET stage = 'final', ended = '[]' WHERE did = ANY($1)),
from_parents AS (DELETE FROM links WHERE child = ANY($1) AND parent <> ALL($1))
DELETE FROM links WHERE parent = ANY($1) RETURNING child;

-- name: next_files
SELECT file FROM contents WHERE dataset = $1 ORDER BY dataset, file LIMIT $2;

-- name: lately_released
SELECT did, max(at) FROM window_restarts WHERE did = ANY($1::bigint[]) AND at > now() - $2::interval GROUP BY did;

-- name: own_windows
-- An erasure of the file that has begun stays as it is.
INSERT INTO erasures AS e (did, account, giver, person, cause, stage, window_from, due)
SELECT late.did, account, giver, person, 'with its dataset', 'window', at, at + $4::interval
FROM erasures, unnest($2::bigint[], $3::timestamptz[]) late (did, at) WHERE erasures.did = $1
ON CONFLICT (did) DO UPDATE SET account = excluded.account, giver = excluded.giver, person = excluded.person,
    cause = excluded.cause, stage = excluded.stage, window_from = excluded.window_from, due = excluded.due
WHERE e.stage = 'scheduled' AND e.due > now() RETURNING did, due;

-- name: yield_turn
UPDATE erasures SET due = now() WHERE did = $1;

-- name: finish
WITH collection AS (DELETE FROM collections WHERE id = ANY($1::bigint[])),
described AS (DELETE FROM metadata WHERE did = ANY($1)),
counted AS (DELETE FROM counters WHERE kind IN ('content', 'present') AND subject = ANY($1))
DELETE FROM erasures WHERE did = ANY($1);

-- name: open_windows
SELECT did FROM erasures WHERE stage = 'window';

-- name: forget_restarts
DELETE FROM window_restarts WHERE at < now() - $1::interval;

-- name: take_review
DELETE FROM order_reviews WHERE id = (
    SELECT id FROM order_reviews WHERE due <= now() ORDER BY due LIMIT 1 FOR UPDATE SKIP LOCKED)
RETURNING account, after_did;

-- name: orders_of
(SELECT did FROM erasures WHERE account = $1 AND did > $2 ORDER BY account, did LIMIT $3)
UNION (SELECT did FROM erasures WHERE giver = $1 AND giver <> account AND did > $2 ORDER BY giver, did LIMIT $3)
ORDER BY did LIMIT $3;

-- name: go_on_reviewing
INSERT INTO order_reviews (account, after_did) VALUES ($1, $2);

-- name: take
SELECT did FROM erasures WHERE did = ANY($1::bigint[]) AND stage <> 'final' ORDER BY did FOR UPDATE;
