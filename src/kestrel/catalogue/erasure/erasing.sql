-- name: take_due
-- With $3, only of what was born in that cell.
SELECT did, person, (SELECT kind FROM did(did)) FROM erasures
WHERE stage = $1 AND due <= catalogue_now() AND did >> 48 = $3::int IS NOT FALSE AND in_share(ARRAY[did], $4, $5)
    AND NOT EXISTS (SELECT FROM hearings WHERE away AND needs_cell(did, cell))
ORDER BY due LIMIT $2 FOR UPDATE SKIP LOCKED;

-- name: gates
SELECT DISTINCT c.id FROM above($1::bigint[] || ARRAY(SELECT DISTINCT dataset FROM datasets_of_all($1))) up
JOIN collections c ON c.id = up.ancestor;

-- name: take_joined
-- The erasures that have begun, and that a queued order is due to join.
SELECT did FROM erasures WHERE stage::text <> 'scheduled' AND did = ANY(ARRAY(
    SELECT did FROM queued_orders WHERE NOT begun AND due <= catalogue_now() AND did >> 48 = $2::int
        AND in_share(ARRAY[did], $3, $4) AND NOT EXISTS (SELECT FROM hearings WHERE away AND needs_cell(did, cell))
    ORDER BY due LIMIT $1))
ORDER BY did FOR UPDATE SKIP LOCKED;

-- name: beginning
-- With the time that each has lost, if it is due only by that.
SELECT (did, serial), CASE WHEN due + lost > catalogue_now() THEN lost END FROM all_orders, time_lost(did, timed_at) lost
WHERE did = ANY($1::bigint[]) AND NOT begun AND due + interval '0' <= catalogue_now();

-- name: put_off
WITH new AS (SELECT * FROM unnest($1::bigint[], $2::bigint[], $3::interval[]) new (did, serial, lost)),
queued AS (
    UPDATE queued_orders q SET due = due + lost, timed_at = catalogue_now() FROM new
    WHERE (q.did, q.serial) = (new.did, new.serial) AND q.did = ANY($1))
UPDATE erasures e SET due = due + lost, timed_at = catalogue_now() FROM new
WHERE (e.did, e.serial) = (new.did, new.serial) AND e.did = ANY($1);

-- name: restart_ages
SELECT did, catalogue_clock() - start, length FROM erasures e, restarts_of(e, $2) WHERE did = ANY($1::bigint[]) AND start IS NOT NULL;

-- name: note_restarts
-- One from before the setting was lowered stays so.
INSERT INTO window_restarts SELECT did, least(at, (SELECT max(until) FROM former_windows f WHERE f.length >= told.former))
FROM unnest($1::bigint[], $2::timestamptz[], $3::interval[]) told (did, at, former);

-- name: extend_windows
UPDATE erasures e SET due = later.due, window_from = greatest(e.window_from, later.restart), timed_at = catalogue_now()
FROM (SELECT did, window_from, (SELECT max(start) FROM restarts_of(asked, $2)) AS restart, window_end(asked, $2) AS due,
          time_lost(did, timed_at) AS lost
      FROM erasures asked WHERE did = ANY($1::bigint[]) OFFSET 0) later
WHERE e.did = later.did AND e.did = ANY($1) AND later.due > catalogue_now()
RETURNING e.did, CASE WHEN later.restart > later.window_from THEN 'it changed, so its window started anew'
    WHEN later.lost > '0' THEN 'a cell that an undo needs was away' ELSE 'the window was made longer' END;

-- name: erase_collections
WITH erased AS (UPDATE collection_dids SET state = 'erased' WHERE id = ANY($1::bigint[])),
final AS (UPDATE erasures SET stage = 'final', due = catalogue_now(), ended = '[]' WHERE did = ANY($1)),
queued AS (DELETE FROM queued_orders WHERE did = ANY($1) AND begun IS NOT TRUE),
placed AS (DELETE FROM ended_placements WHERE did = ANY($1)),
from_parents AS (DELETE FROM links WHERE child = ANY($1) AND parent <> ALL($1))
DELETE FROM links WHERE parent = ANY($1) RETURNING child, (SELECT monotonic FROM collections WHERE id = parent);

-- name: next_files
SELECT file FROM page_of_members($1, 0, $2);

-- name: lately_released
SELECT did, max(at), max(until) FROM window_restarts, window_after(did, at, $2) until
WHERE did = ANY($1::bigint[]) AND until > catalogue_now() GROUP BY did;

-- name: yield_turn
UPDATE erasures SET due = catalogue_now() WHERE did = $1;

-- name: finish
WITH collection AS (DELETE FROM collections WHERE id = ANY($1::bigint[]) RETURNING id),
spent AS (
    INSERT INTO spent_orders SELECT did, account, giver, person, cause, serial FROM erasures
    WHERE did = ANY(ARRAY(TABLE collection)) AND EXISTS (SELECT FROM cells WHERE id > 0) ON CONFLICT DO NOTHING),
queued AS (DELETE FROM queued_orders WHERE did = ANY($1)),
described AS (DELETE FROM metadata WHERE did = ANY($1)),
imported AS (DELETE FROM imported_dids WHERE did = ANY($1)),
counted AS (DELETE FROM counters WHERE kind IN ('content', 'present') AND subject = ANY($1))
DELETE FROM erasures WHERE did = ANY($1);

-- name: forget_restarts
-- A window that is overdue, as while a cell is away, has yet to take in its restarts.
DELETE FROM window_restarts WHERE ctid = ANY(ARRAY(
    SELECT ctid FROM (
        SELECT ctid, * FROM window_restarts WHERE at < least(catalogue_now() - $1::interval - $2::interval, (
            SELECT min(window_from) FROM erasures WHERE stage = 'window' AND due <= catalogue_now()))
        ORDER BY at LIMIT 100000) oldest
    WHERE window_after(did, at, $1) < catalogue_now() - $2));

-- name: take_review
DELETE FROM order_reviews WHERE id = (
    SELECT id FROM order_reviews WHERE due <= catalogue_now() AND in_share(ARRAY[account::bigint], $1, $2)
    ORDER BY due LIMIT 1 FOR UPDATE SKIP LOCKED)
RETURNING account, after_did;

-- name: orders_of
(SELECT did FROM erasures WHERE account = $1 AND did > $2 ORDER BY account, did LIMIT $3)
UNION (SELECT did FROM erasures WHERE giver = $1 AND giver <> account AND did > $2 ORDER BY giver, did LIMIT $3)
UNION (SELECT DISTINCT did FROM queued_orders WHERE $1 IN (account, giver) AND did > $2 ORDER BY did LIMIT $3)
UNION (SELECT DISTINCT did FROM rules WHERE account = $1 AND erases AND NOT ended AND did > $2 ORDER BY did LIMIT $3)
UNION (SELECT DISTINCT did FROM rules WHERE order_giver = $1 AND order_giver <> account AND erases AND NOT ended AND did > $2
       ORDER BY did LIMIT $3)
ORDER BY did LIMIT $3;

-- name: withdrawn
SELECT did, serial FROM withdrawn_orders WHERE in_share(ARRAY[did], $2, $3) ORDER BY did LIMIT $1;

-- name: forget_withdrawn
DELETE FROM withdrawn_orders WHERE did = ANY($1) AND (did, serial) IN (SELECT * FROM unnest($1::bigint[], $2::bigint[]));

-- name: go_on_reviewing
INSERT INTO order_reviews (account, after_did) VALUES ($1, $2);
