-- name: listed
SELECT s.*, a.name AS owner, coalesce(m.waiting, 0) AS waiting, m.error, s.id IN (SELECT id FROM live_subscriptions) AS live
FROM subscriptions s JOIN accounts a ON a.id = s.account
LEFT JOIN (SELECT subscription, count(*) AS waiting, min(error) AS error FROM matches WHERE due IS NOT NULL GROUP BY 1) m
    ON m.subscription = s.id
WHERE s.account = coalesce($1, s.account) AND s.name = coalesce($2, s.name) ORDER BY a.name, s.name;

-- name: take
SELECT * FROM subscriptions WHERE account = $1 AND name = $2 FOR NO KEY UPDATE;

-- name: add
INSERT INTO subscriptions (account, name, filter, rules, priority) VALUES ($1, $2, '{}', '[]', 3)
ON CONFLICT DO NOTHING RETURNING id;

-- name: pass_over
-- If it is inactive or has expired: notes the offers that it would not take now, and forgets those that have gone.
-- They are told by id, so that no step of a clock can put a later one among them.
UPDATE subscriptions s SET passed_over = coalesce((
    SELECT (s.passed_over + int8multirange(int8range(coalesce(max(id) FILTER (WHERE since <= live.until), 0), max(id), '(]')))
        * int8multirange(int8range(min(id), NULL))
    FROM unmatched HAVING count(*) > 0), '{}')
FROM (SELECT least(CASE WHEN NOT active THEN coalesce(active_until, '-infinity') END, known_end(expires_at, expired))
      FROM subscriptions WHERE id = $1) live (until)
WHERE s.id = $1 AND live.until < catalogue_clock();

-- name: change
UPDATE subscriptions SET filter = $2::text::jsonb, rules = $3::text::jsonb, comment = $4, priority = $5, active = $6,
    expires_at = CASE WHEN NOT $10 THEN coalesce(catalogue_now() + $7::interval, expires_at) END,
    expired = CASE WHEN $10 THEN NULL WHEN $7 IS NULL THEN expired WHEN $7 <= '0' THEN true END, updated_at = catalogue_now(),
    active_until = CASE WHEN active AND NOT $6 THEN catalogue_clock() ELSE active_until END,
    filter_version = filter_version + (filter <> $2::text::jsonb)::int,
    next_did = coalesce($8, next_did), first_did = coalesce($8, first_did),
    walks = walks + ($8 IS NOT NULL)::int, retroactive = retroactive OR ($8 = 0) IS TRUE,
    readings = $9::text::jsonb
WHERE id = $1;

-- name: any_expired
SELECT EXISTS (SELECT FROM subscriptions WHERE expires_at <= catalogue_now() AND expired IS NULL);

-- name: expire
-- A moment is put into the other cells' clocks only when it changes.
UPDATE subscriptions SET expired = true, expires_at = expires_at - interval '1 microsecond'
WHERE expires_at <= catalogue_now() AND expired IS NULL AND id = coalesce($1, id);

-- name: ended
SELECT id, catalogue_now() - expires_at FROM subscriptions WHERE id = ANY($1::bigint[]) AND expires_at <= catalogue_now();

-- name: remove
DELETE FROM subscriptions WHERE id = $1;

-- name: filters
SELECT a.name, s.name, s.filter FROM live_subscriptions s JOIN accounts a ON a.id = s.account;
