-- name: has_work
SELECT EXISTS (SELECT FROM unmatched) OR EXISTS (SELECT FROM matches WHERE due <= now())
    OR EXISTS (SELECT FROM live_subscriptions WHERE next_did IS NOT NULL);

-- name: filters
SELECT id, filter::text, first_did, account, priority FROM live_subscriptions ORDER BY id;

-- name: live
SELECT * FROM live_subscriptions WHERE id = ANY($1::bigint[]);

-- name: unexpired
SELECT id FROM subscriptions WHERE id = ANY($1::bigint[]) AND coalesce(expires_at > now(), true);

-- name: take_offered
SELECT did, id, anew FROM unmatched WHERE in_share(ARRAY[did], $2, $3) ORDER BY id LIMIT $1 FOR UPDATE SKIP LOCKED;

-- name: pass_offered
DELETE FROM unmatched WHERE id = ANY($1::bigint[]);

-- name: candidates
SELECT d.id, d.scope, d.name, d.kind::text, a.name FROM names d JOIN accounts a ON a.id = d.owner
WHERE d.id = ANY($1::bigint[]);

-- name: match
WITH new AS (
    SELECT * FROM unnest($1::bigint[], $2::bigint[], $3::boolean[], $4::float8[]) new (subscription, did, anew, behind))
INSERT INTO matches AS m (subscription, did, turn) SELECT subscription, did, now() + make_interval(secs => behind) FROM new
ON CONFLICT (subscription, did) DO UPDATE SET due = now(), turn = excluded.turn, made = '{}', stated = '{}'
WHERE (m.subscription, m.did, true) IN (SELECT subscription, did, anew FROM new);

-- name: take_retroactive
SELECT * FROM subscriptions WHERE id IN (SELECT id FROM live_subscriptions) AND next_did IS NOT NULL
ORDER BY next_did LIMIT 1 FOR NO KEY UPDATE SKIP LOCKED;

-- name: catching_up
SELECT * FROM subscriptions WHERE id = $1;

-- name: collections_from
SELECT id FROM collections WHERE id >= $1 ORDER BY id LIMIT $2;

-- name: advance
UPDATE subscriptions SET next_did = $2 WHERE id = $1;

-- name: take_due
-- The sum keeps the plan off the index of `due`, with which each batch would sort the whole queue.
SELECT m.did, m.subscription, d.scope, d.name, m.stated, m.made
FROM (SELECT * FROM matches WHERE due IS NOT NULL AND due + '0' <= now() AND in_share(ARRAY[did, subscription], $2, $3)
      ORDER BY turn LIMIT $1 FOR UPDATE SKIP LOCKED) m
JOIN dids d ON d.id = m.did;

-- name: conclude
UPDATE matches m SET attempts = attempts + 1, error = new.error, made = new.made::bigint[],
    due = CASE WHEN new.error IS NOT NULL THEN now() + make_interval(secs => 2 ^ least(attempts, 9)) END,
    turn = now() + make_interval(secs => 2 ^ least(attempts, 9))
FROM unnest($1::bigint[], $2::bigint[], $3::text[], $4::text[]) new (subscription, did, error, made)
WHERE (m.subscription, m.did) = (new.subscription, new.did);

-- name: note_made
UPDATE matches SET made = $3 WHERE (subscription, did) = ($1, $2);

-- name: forget
DELETE FROM matches WHERE (subscription, did) IN (SELECT * FROM unnest($1::bigint[], $2::bigint[]));
