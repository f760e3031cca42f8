-- name: all
SELECT id, url, kinds, secret FROM webhooks ORDER BY id;

-- name: add
INSERT INTO webhooks (id, url, kinds, secret, from_start) VALUES ($1, $2, $3, $4, $5);

-- name: from_start
SELECT from_start FROM webhooks WHERE id = $1;

-- name: change
UPDATE webhooks SET url = $2, kinds = $3, secret = $4 WHERE id = $1;

-- name: remove
DELETE FROM webhooks WHERE id = $1;

-- name: sending
SELECT id FROM webhooks WHERE NOT paused;

-- name: pause_others
UPDATE webhooks SET paused = id <> ALL($1::text[]) RETURNING paused;

-- name: resume
UPDATE webhooks SET paused = false WHERE id = $1 AND paused;

-- name: standing
SELECT id, url, kinds, CASE WHEN paused THEN $1 ELSE error END, coalesce((
    SELECT greatest(0, extract(epoch FROM catalogue_now() - at))::float8 FROM event_batches
    WHERE (tx, last_id) > (after_tx, after_id) ORDER BY tx, last_id LIMIT 1), 0)
FROM webhooks ORDER BY id;

-- name: due
-- Those that have events to look at, and no live sender but $1.
SELECT id, sender FROM webhooks w WHERE NOT paused AND due <= catalogue_now()
    AND (SELECT tx FROM event_batches WHERE (tx, last_id) > (after_tx, after_id) ORDER BY tx, last_id LIMIT 1)
        < (SELECT feed_horizon())
    AND NOT EXISTS (SELECT FROM workers WHERE id = w.sender AND id <> $1
                        AND seen_at > catalogue_now() - make_interval(secs => $2));

-- name: claim
UPDATE webhooks SET sender = $3 WHERE id = $1 AND sender IS NOT DISTINCT FROM $2 RETURNING true;

-- name: stretch
-- From its place to the end of the next $3 batches. No event can join those.
SELECT id, url, kinds, secret, after_tx, after_id, failures, last.* FROM webhooks, LATERAL (
    SELECT *, count(*) OVER () FROM (
        SELECT tx, last_id FROM event_batches
        WHERE (tx, last_id) > (after_tx, after_id) AND tx < (SELECT feed_horizon())
        ORDER BY tx, last_id LIMIT $3) next
    ORDER BY tx DESC, last_id DESC LIMIT 1) last
WHERE id = $1 AND sender = $2;

-- name: events
-- A batch that has none of the kinds among its words is not unpacked.
SELECT * FROM (
    SELECT own.* FROM (
        SELECT tx, last_id FROM event_batches
        WHERE (tx, last_id) > ($2::xid8, $3::bigint) AND (tx, last_id) <= ($4::xid8, $5::bigint)
            AND ($6::text[] IS NULL OR words ?| $6) AND tx NOT IN (SELECT tx FROM stranded WHERE place > tx)
            AND pg_visible_in_snapshot(tx, (SELECT added_in FROM webhooks WHERE id = $1)) IS NOT TRUE
        ORDER BY tx, last_id OFFSET 0) b,
    LATERAL (SELECT * FROM events WHERE (tx, last_id) = (b.tx, b.last_id) AND (tx, id) > ($2, $3)
                 AND ($6 IS NULL OR kind = ANY($6)) ORDER BY id) own
    LIMIT $7) e
ORDER BY tx, id;

-- name: advance
UPDATE webhooks SET after_tx = $2, after_id = $3, failures = 0, error = NULL
WHERE id = $1 AND (after_tx, after_id) < ($2::xid8, $3::bigint) RETURNING id, url, kinds, secret;

-- name: fail
-- Another machine may have the next try, and may be able to reach it.
UPDATE webhooks SET failures = failures + 1, error = $3, due = catalogue_now() + make_interval(secs => $4), sender = NULL
WHERE id = $1 AND sender = $2;
