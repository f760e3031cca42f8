-- name: schedule
-- Asking again does not restart a window, unless it may take other files: in another owner's name, or by newer rights.
-- Nor does the window of an order that was withdrawn go on, or one under rules that the new order has yet to end.
INSERT INTO erasures AS e (did, account, giver, person, cause, stage, due)
VALUES ($1, $2, $3, $4, $5, 'scheduled', catalogue_now() + $6)
ON CONFLICT (did) DO UPDATE SET account = $2, giver = $3, person = $4, cause = $5, serial = excluded.serial,
    (stage, due, timed_at) = (
        SELECT CASE WHEN goes_on THEN e.stage ELSE excluded.stage END, CASE WHEN goes_on THEN e.due ELSE excluded.due END,
            CASE WHEN goes_on THEN e.timed_at ELSE excluded.timed_at END
        FROM (SELECT e.stage = 'window' AND e.account = $2 AND NOT EXISTS (
            SELECT FROM rights_given WHERE account IN (e.account, e.giver) AND serial > e.serial)
            AND NOT EXISTS (SELECT FROM rules WHERE did = e.did AND NOT ended AND account + 0 = $2)
            AND NOT EXISTS (SELECT FROM withdrawn_orders WHERE did = e.did AND serial = e.serial) AS goes_on) same)
WHERE EXISTS (SELECT FROM queued_orders q WHERE (q.did, q.serial) = (e.did, e.serial)) RETURNING catalogue_now() + $6;

-- name: with_ended
SELECT did, serial, ended, asked_at, ARRAY(SELECT serial FROM queued_orders WHERE did = e.did) AS queued
FROM erasures e WHERE did = ANY($1::bigint[]) AND stage <> 'final';

-- name: begin
WITH queued AS (
    UPDATE queued_orders SET begun = true
    WHERE did = ANY($1) AND (did, serial) IN (SELECT * FROM unnest($1::bigint[], $2::bigint[])))
UPDATE erasures SET asked_at = catalogue_now() WHERE did = ANY($1);

-- name: set_ended
UPDATE erasures e SET ended = new.ended::jsonb
FROM unnest($1::bigint[], $2::text[]) new (did, ended) WHERE e.did = new.did AND e.did = ANY($1);

-- name: wait
-- The longer it has waited, the less often it is looked at.
UPDATE erasures SET stage = 'waiting', due = catalogue_now() + least(interval '0.5 s' + (catalogue_now() - asked_at) / 20, '10 min')
WHERE did = ANY($1::bigint[]);

-- name: open_window
UPDATE erasures SET stage = 'window', window_from = catalogue_now(), timed_at = catalogue_now(), due = catalogue_now() + $2
WHERE did = ANY($1::bigint[]) AND stage <> 'window' RETURNING did, catalogue_now() + $2;

-- name: note_request
INSERT INTO erasure_requests VALUES ($1) ON CONFLICT DO NOTHING RETURNING true;

-- name: cancel
DELETE FROM erasures WHERE did = ANY($1::bigint[]) AND stage <> 'final' RETURNING did, serial, ended, asked_at;

-- name: empty_queue
DELETE FROM queued_orders WHERE did = ANY($1::bigint[]);

-- name: unqueue
DELETE FROM queued_orders WHERE did = ANY($1) AND (did, serial) IN (SELECT * FROM unnest($1::bigint[], $2::bigint[]));

-- name: promote
-- One that has begun gets a window of its own.
WITH next AS (
    DELETE FROM queued_orders q WHERE did = ANY($1::bigint[]) AND serial = (
        SELECT serial FROM queued_orders WHERE did = q.did
        ORDER BY CASE WHEN NOT begun THEN due END NULLS FIRST, serial DESC LIMIT 1)
    RETURNING *)
UPDATE erasures e SET (serial, account, giver, person, cause, held_at, timed_at, window_from)
    = (n.serial, n.account, n.giver, n.person, n.cause, n.held_at, n.timed_at, NULL),
    stage = CASE WHEN begun THEN 'waiting' ELSE 'scheduled' END::erasure_stage,
    due = CASE WHEN begun THEN catalogue_now() ELSE n.due END
FROM next n WHERE e.did = n.did AND e.did = ANY($1);

-- name: was_erased
SELECT state = 'erased' FROM did_named($1, $2);

-- name: expiry
SELECT did, CASE stage WHEN 'scheduled' THEN due ELSE asked_at END FROM erasures WHERE did = ANY($1::bigint[]);

-- name: of_account
(SELECT did FROM erasures WHERE account = $1 AND did > $2 AND did >> 48 = $4::int ORDER BY account, did LIMIT $3)
UNION (SELECT DISTINCT did FROM queued_orders WHERE account = $1 AND did > $2 AND did >> 48 = $4 ORDER BY did LIMIT $3)
ORDER BY did LIMIT $3;

-- name: of_all
SELECT did FROM erasures WHERE $1::int IS NULL AND did > $2 AND did >> 48 = $4::int ORDER BY did LIMIT $3;

-- name: erasing_rules
SELECT uuid, account, did FROM rules
WHERE erases AND NOT ended AND (account, did) > (greatest($1::int, $2::int), $3) AND account <= coalesce($1, 2147483647)
    AND did >> 48 = $5::int
ORDER BY account, did FETCH FIRST $4 ROWS WITH TIES;

-- name: by_rules
SELECT d.scope || ':' || d.name, d.kind::text, a.name, r.expires_at, r.uuid
FROM rules r CROSS JOIN did(r.did) d JOIN accounts a ON a.id = r.account
WHERE r.uuid = ANY($1::uuid[]) AND r.expires_at IS NOT NULL ORDER BY r.expires_at;

-- name: of_dids
-- Each erasure, and then the orders that are yet to join it.
SELECT d.id, d.scope || ':' || d.name AS did, d.kind, a.name AS account, e.cause, e.stage, e.ended, e.due
FROM (SELECT did, account, cause, stage, ended, CASE stage WHEN 'window' THEN window_end(own, $2) ELSE due END AS due, 1 AS place
      FROM erasures own WHERE did = ANY($1::bigint[])
      UNION ALL SELECT did, account, cause, 'scheduled', '[]', due, 2 FROM queued_orders WHERE did = ANY($1) AND NOT begun OFFSET 0) e
CROSS JOIN did(e.did) d JOIN accounts a ON a.id = e.account WHERE d.id = ANY($1) ORDER BY d.id, place;

-- name: take_rules
SELECT * FROM rules WHERE id = ANY($1::bigint[]) AND ended IS NOT TRUE ORDER BY id FOR NO KEY UPDATE;

-- name: size
SELECT coalesce(sum(files), 0)::bigint, coalesce(sum(bytes), 0)::bigint FROM (
    SELECT files, bytes FROM counters WHERE kind = 'content' AND subject = $1
    UNION ALL SELECT 1, bytes FROM did($1) WHERE kind = 'file') parts;

-- name: ordered_by
(SELECT did FROM erasures WHERE account = $1 AND stage <> 'final' AND did >> 48 = $3::int ORDER BY account, did LIMIT $2)
UNION (SELECT did FROM queued_orders q
       WHERE account = $1 AND did >> 48 = $3 AND (SELECT stage FROM erasures WHERE did = q.did) <> 'final' ORDER BY did LIMIT $2)
ORDER BY did LIMIT $2;

-- name: take
SELECT did FROM erasures WHERE did = ANY($1::bigint[]) AND stage <> 'final' ORDER BY did FOR UPDATE;

-- name: account_name
SELECT name FROM accounts WHERE id = $1;
