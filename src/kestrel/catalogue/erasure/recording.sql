-- name: step_back
-- Copies to the queue the orders that are about to lose their place. Without $2, only lifetimes that are not over.
INSERT INTO queued_orders SELECT did, serial, account, giver, person, cause, held_at, due, timed_at, stage <> 'scheduled'
FROM (SELECT * FROM erasures WHERE did = ANY($1::bigint[]) ORDER BY did FOR UPDATE OFFSET 0) e
WHERE CASE WHEN $2 THEN stage <> 'final' ELSE stage = 'scheduled' AND due > catalogue_now() END;

-- name: record
INSERT INTO erasures AS e (did, account, giver, person, cause, serial, held_at, window_from, stage, due)
SELECT did, account, giver, person, cause, coalesce(serial, next_serial()), held_at, window_from,
    CASE WHEN due IS NULL THEN 'scheduled' ELSE 'window' END::erasure_stage, coalesce(due, catalogue_now())
FROM unnest($1::bigint[], $2::int[], $3::int[], $4::text[], $5::text[], $6::bigint[], $7::int[], $8::timestamptz[],
    $9::timestamptz[]) new (did, account, giver, person, cause, serial, held_at, window_from, due)
ON CONFLICT (did) DO UPDATE SET account = excluded.account, giver = excluded.giver, person = excluded.person,
    cause = excluded.cause, serial = excluded.serial, held_at = excluded.held_at, window_from = excluded.window_from,
    stage = excluded.stage, due = excluded.due, timed_at = excluded.timed_at
WHERE EXISTS (SELECT FROM queued_orders q WHERE (q.did, q.serial) = (e.did, e.serial))
RETURNING did, due;

-- name: any_to_come
SELECT true FROM erasures WHERE did = ANY($1::bigint[]) AND stage::text = 'scheduled' AND due > catalogue_now() LIMIT 1;

-- name: queue
-- A repeat adds nothing, unless it may have rules to end.
INSERT INTO queued_orders
SELECT did, coalesce(given, next_serial()), account, giver, person, cause, held_at, catalogue_now(), catalogue_now(), false
FROM unnest($1::bigint[], $2::int[], $3::int[], $4::text[], $5::text[], $6::bigint[], $7::int[])
    new (did, account, giver, person, cause, given, held_at)
WHERE (SELECT stage FROM erasures WHERE did = new.did) <> 'final' AND NOT EXISTS (
    SELECT FROM all_orders o WHERE o.did = new.did AND (o.serial = new.given
        OR (cause_of(o.cause, o.person), o.account, o.giver) = (cause_of(new.cause, new.person), new.account, new.giver)
            AND o.cause <> 'delete after') OFFSET 0)
RETURNING did;

-- name: drop_repeated
-- An order that was given again lapses no later than its repeat.
DELETE FROM queued_orders q WHERE did = ANY($1::bigint[]) AND (begun OR cause = 'erase') AND EXISTS (
    SELECT FROM all_orders o
    WHERE (o.did, cause_of(o.cause, o.person), o.account, o.giver) = (q.did, cause_of(q.cause, q.person), q.account, q.giver)
        AND o.serial > q.serial OFFSET 0);
