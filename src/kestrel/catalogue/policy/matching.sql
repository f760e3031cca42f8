-- name: has_work
SELECT EXISTS (SELECT FROM unmatched) OR EXISTS (SELECT FROM matches WHERE due <= catalogue_now())
    OR EXISTS (SELECT FROM live_subscriptions WHERE next_did IS NOT NULL);

-- name: filters
SELECT id, filter::text, filter_version, first_did, account, priority, active, active_until, ends AS expires_at, passed_over
FROM subscriptions, known_end(expires_at, expired) ends WHERE (active OR active_until >= $1) AND coalesce(ends >= $1, true)
ORDER BY id;

-- name: live
SELECT * FROM live_subscriptions WHERE id = ANY($1::bigint[]);

-- name: take_offered
SELECT did, id, anew, since FROM unmatched
WHERE in_share(ARRAY[did], $2, $3) ORDER BY id LIMIT $1 FOR UPDATE SKIP LOCKED;

-- name: pass_offered
DELETE FROM unmatched WHERE id = ANY($1::bigint[]);

-- name: candidates
SELECT d.id, d.scope, d.name, d.kind::text, a.name FROM names d JOIN accounts a ON a.id = d.owner
WHERE d.id = ANY($1::bigint[]);

-- name: as_offered
SELECT id, (SELECT coalesce(jsonb_object_agg(key, value), '{}') FROM jsonb_each(metadata) WHERE key = ANY($2::text[]))
FROM unmatched WHERE id = ANY($1::bigint[]) AND metadata IS NOT NULL;

-- name: begin_anew
UPDATE matches SET due = catalogue_now(), turn = catalogue_now() + make_interval(secs => new.behind), made = '{}'
FROM unnest($1::bigint[], $2::bigint[], $3::float8[]) new (subscription, did, behind)
WHERE (matches.subscription, matches.did) = (new.subscription, new.did);

-- name: match
-- One that waits keeps its place, and one that is served stays so.
INSERT INTO matches AS m (subscription, did, turn, filter_version, seen)
SELECT subscription, did, catalogue_now() + make_interval(secs => behind), filter_version, seen::jsonb
FROM unnest($1::bigint[], $2::bigint[], $3::float8[], $4::int[], $5::text[]) new (subscription, did, behind, filter_version, seen)
ON CONFLICT (subscription, did) DO UPDATE
SET due = coalesce(m.due, catalogue_now()), turn = CASE WHEN m.due IS NULL THEN excluded.turn ELSE m.turn END, dropped = false,
    filter_version = CASE WHEN m.dropped THEN excluded.filter_version ELSE greatest(m.filter_version, excluded.filter_version) END,
    seen = (SELECT jsonb_agg(DISTINCT one) FROM jsonb_array_elements(m.seen || excluded.seen) one HAVING count(DISTINCT one) <= 20)
WHERE m.dropped OR m.due IS NOT NULL;

-- name: whole_metadata
-- Of the collections $1, as it is and as it was in the offers $2. NULL if it is longer than $3.
SELECT did, short, short::text FROM (
    SELECT did, metadata FROM unmatched WHERE id = ANY($2::bigint[]) AND did + 0 = ANY($1::bigint[]) AND metadata IS NOT NULL
    UNION SELECT id, (SELECT coalesce(jsonb_object_agg(key, value), '{}') FROM metadata WHERE did = id) FROM unnest($1) id
) found (did, state), LATERAL (SELECT CASE WHEN length(state::text) <= $3 THEN state END) kept (short);

-- name: reopen
UPDATE matches SET due = coalesce(due, catalogue_now()), turn = catalogue_now() + make_interval(secs => $4)
WHERE subscription = $1 AND did = ANY($2::bigint[]) AND NOT made @> $3::bigint[];

-- name: inherited
SELECT id FROM dids WHERE id = ANY($1::bigint[]) AND inherited IS NOT NULL;

-- name: take_retroactive
SELECT * FROM subscriptions WHERE id IN (SELECT id FROM live_subscriptions) AND next_did IS NOT NULL
ORDER BY next_did LIMIT 1 FOR NO KEY UPDATE SKIP LOCKED;

-- name: catching_up
SELECT * FROM subscriptions WHERE id = $1;

-- name: collections_from
SELECT id FROM collections WHERE id >= $1 AND id >> 48 = $3::int ORDER BY id LIMIT $2;

-- name: advance
UPDATE subscriptions SET next_did = $2 WHERE id = $1;

-- name: take_due
-- The sum keeps the plan off the index of `due`, with which each batch would sort the whole queue.
SELECT m.did, m.subscription, d.scope, d.name, m.made, m.filter_version, m.seen
FROM (SELECT * FROM matches WHERE due IS NOT NULL AND due + '0' <= catalogue_now() AND in_share(ARRAY[did, subscription], $2, $3)
      ORDER BY turn LIMIT $1 FOR UPDATE SKIP LOCKED) m
JOIN dids d ON d.id = m.did;

-- name: conclude
UPDATE matches m SET attempts = attempts + 1, error = new.error, made = new.made::bigint[], dropped = new.dropped,
    seen = CASE WHEN new.error IS NOT NULL THEN seen END,
    due = CASE WHEN new.error IS NOT NULL THEN catalogue_now() + make_interval(secs => 2 ^ least(attempts, 9)) END,
    turn = catalogue_now() + make_interval(secs => 2 ^ least(attempts, 9))
FROM unnest($1::bigint[], $2::bigint[], $3::text[], $4::text[], $5::boolean[]) new (subscription, did, error, made, dropped)
WHERE (m.subscription, m.did) = (new.subscription, new.did);

-- name: note_made
UPDATE matches SET made = $3 WHERE (subscription, did) = ($1, $2);
