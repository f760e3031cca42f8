-- name: listed
SELECT s.*, a.name AS owner, coalesce(m.waiting, 0) AS waiting, m.error
FROM subscriptions s JOIN accounts a ON a.id = s.account
LEFT JOIN (SELECT subscription, count(*) AS waiting, min(error) AS error FROM matches WHERE due IS NOT NULL GROUP BY 1) m
    ON m.subscription = s.id
WHERE s.account = coalesce($1, s.account) AND s.name = coalesce($2, s.name) ORDER BY a.name, s.name;

-- name: take
SELECT * FROM subscriptions WHERE account = $1 AND name = $2 FOR NO KEY UPDATE;

-- name: add
INSERT INTO subscriptions (account, name, filter, rules, priority) VALUES ($1, $2, '{}', '[]', 3)
ON CONFLICT DO NOTHING RETURNING id;

-- name: change
UPDATE subscriptions SET filter = $2::text::jsonb, rules = $3::text::jsonb, comment = $4, priority = $5, active = $6,
    expires_at = coalesce(now() + $7::interval, expires_at), updated_at = now(),
    next_did = CASE WHEN $8 THEN 0 ELSE next_did END, first_did = CASE WHEN $8 THEN 0 ELSE first_did END
WHERE id = $1;

-- name: remove
DELETE FROM subscriptions WHERE id = $1;

-- name: has_work
SELECT EXISTS (SELECT FROM unmatched) OR EXISTS (SELECT FROM matches WHERE due <= now())
    OR EXISTS (SELECT FROM live_subscriptions WHERE next_did IS NOT NULL);

-- name: live
SELECT * FROM live_subscriptions;

-- name: take_offered
DELETE FROM unmatched WHERE id = ANY(ARRAY(SELECT id FROM unmatched ORDER BY id LIMIT $1 FOR UPDATE SKIP LOCKED))
RETURNING did, anew;

-- name: candidates
SELECT d.id, d.scope, d.name, d.kind::text, a.name FROM names d JOIN accounts a ON a.id = d.owner
WHERE d.id = ANY($1::bigint[]);

-- name: match
WITH new AS (SELECT * FROM unnest($1::bigint[], $2::bigint[], $3::boolean[]) new (subscription, did, anew))
INSERT INTO matches AS m (subscription, did) SELECT subscription, did FROM new
ON CONFLICT (subscription, did) DO UPDATE SET due = now() WHERE (m.subscription, m.did, true) IN (SELECT * FROM new);

-- name: take_retroactive
SELECT * FROM subscriptions WHERE id IN (SELECT id FROM live_subscriptions) AND next_did IS NOT NULL
ORDER BY next_did LIMIT 1 FOR NO KEY UPDATE SKIP LOCKED;

-- name: collections_from
SELECT id FROM collections WHERE id >= $1 ORDER BY id LIMIT $2;

-- name: advance
UPDATE subscriptions SET next_did = $2 WHERE id = $1;

-- name: take_due
SELECT m.subscription, m.did, d.scope, d.name
FROM (SELECT * FROM matches WHERE due <= now() ORDER BY due LIMIT $1 FOR UPDATE SKIP LOCKED) m JOIN dids d ON d.id = m.did;

-- name: conclude
UPDATE matches m SET attempts = attempts + 1, error = new.error,
    due = CASE WHEN new.error IS NOT NULL THEN now() + make_interval(secs => 2 ^ least(attempts, 9)) END
FROM unnest($1::bigint[], $2::bigint[], $3::text[]) new (subscription, did, error)
WHERE (m.subscription, m.did) = (new.subscription, new.did);

-- name: forget
DELETE FROM matches WHERE (subscription, did) IN (SELECT * FROM unnest($1::bigint[], $2::bigint[]));
