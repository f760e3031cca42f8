-- name: has_work
SELECT EXISTS (SELECT FROM unmatched) OR EXISTS (SELECT FROM matches WHERE due <= catalogue_now())
    OR EXISTS (SELECT FROM live_subscriptions WHERE next_did IS NOT NULL);

-- name: filters
SELECT id, filter::text, filter_version, first_did, account, priority, active, active_until, ends, expires_at, expired, passed_over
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
SELECT d.id, d.scope, d.name, d.kind::text, a.name FROM live_dids($1::bigint[]) d JOIN accounts a ON a.id = d.owner;

-- name: as_offered
SELECT id, (SELECT coalesce(jsonb_object_agg(key, value), '{}') FROM jsonb_each(metadata) WHERE key = ANY($2::text[]))
FROM unmatched WHERE id = ANY($1::bigint[]) AND metadata IS NOT NULL;

-- name: begin_anew
UPDATE matches SET due = catalogue_now(), turn = catalogue_now() + make_interval(secs => new.behind), made = '{}'
FROM unnest($1::bigint[], $2::bigint[], $3::float8[]) new (subscription, did, behind)
WHERE (matches.subscription, matches.did) = (new.subscription, new.did);

-- name: match
-- One that waits keeps its place, and one that is served stays so. A subscription may have been removed since it was read.
INSERT INTO matches AS m (subscription, did, turn, filter_version)
SELECT subscription, did, catalogue_now() + make_interval(secs => behind), filter_version
FROM unnest($1::bigint[], $2::bigint[], $3::float8[], $4::int[]) new (subscription, did, behind, filter_version)
WHERE subscription = ANY(ARRAY(SELECT id FROM subscriptions WHERE id = ANY($1) FOR KEY SHARE))
ON CONFLICT (subscription, did) DO UPDATE
SET due = coalesce(m.due, catalogue_now()), turn = CASE WHEN m.due IS NULL THEN excluded.turn ELSE m.turn END, dropped = false,
    filter_version = CASE WHEN m.dropped THEN excluded.filter_version ELSE greatest(m.filter_version, excluded.filter_version) END
WHERE m.dropped OR m.due IS NOT NULL;

-- name: waiting
SELECT subscription, did FROM unnest($1::bigint[], $2::bigint[]) one (subscription, did)
WHERE (SELECT due FROM matches m WHERE (m.subscription, m.did) = (one.subscription, one.did)) IS NOT NULL;

-- name: keep_states
-- Of the matches $1 and $2: the metadata as it is, and as it was in the offers $3. Returns the keys $4 of each.
WITH matched AS (
    SELECT did, array_agg(subscription) AS subscriptions FROM unnest($1::bigint[], $2::bigint[]) one (subscription, did) GROUP BY did)
INSERT INTO matched_states (did, subscriptions, metadata)
SELECT did, subscriptions, state FROM matched JOIN (
    SELECT did, metadata FROM unmatched WHERE id = ANY($3::bigint[]) AND did + 0 = ANY($2) AND metadata IS NOT NULL
    UNION SELECT did, (SELECT coalesce(jsonb_object_agg(key, value), '{}') FROM metadata WHERE did = matched.did) FROM matched
) found (did, state) USING (did)
RETURNING did, (SELECT coalesce(jsonb_object_agg(key, value), '{}') FROM jsonb_each(metadata) WHERE key = ANY($4::text[]));

-- name: not_on_record
UPDATE matches m SET on_record = false FROM unnest($1::bigint[], $2::bigint[]) one (subscription, did)
WHERE (m.subscription, m.did) = (one.subscription, one.did);

-- name: states
-- The keys $3 of a match's collection, as they are and as they were whenever it matched.
SELECT coalesce(jsonb_object_agg(key, value), '{}') FROM metadata WHERE did = $2 AND key || '' = ANY($3::text[])
UNION SELECT (SELECT coalesce(jsonb_object_agg(key, value), '{}') FROM jsonb_each(metadata) WHERE key = ANY($3))
FROM matched_states WHERE did = $2 AND $1 = ANY(subscriptions);

-- name: forget_states
DELETE FROM matched_states s WHERE NOT EXISTS (
    SELECT FROM matches m WHERE m.subscription = ANY(s.subscriptions) AND m.did = s.did AND due IS NOT NULL);

-- name: reopen
UPDATE matches SET due = coalesce(due, catalogue_now()), turn = catalogue_now() + make_interval(secs => $4)
WHERE subscription = $1 AND did = ANY($2::bigint[]) AND NOT made @> $3::bigint[];

-- name: inherited
SELECT id FROM dids_of($1::bigint[]) WHERE inherited IS NOT NULL;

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
SELECT m.did, m.subscription, d.scope, d.name, m.made, m.filter_version, m.on_record
FROM (SELECT * FROM matches WHERE due IS NOT NULL AND due + '0' <= catalogue_now() AND in_share(ARRAY[did, subscription], $2, $3)
      ORDER BY turn LIMIT $1 FOR UPDATE SKIP LOCKED) m
CROSS JOIN did(m.did) d;

-- name: conclude
UPDATE matches m SET attempts = attempts + 1, error = new.error, made = new.made::bigint[], dropped = new.dropped,
    on_record = on_record OR new.error IS NULL,
    due = CASE WHEN new.error IS NOT NULL THEN catalogue_now() + make_interval(secs => 2 ^ least(attempts, doublings)) END,
    turn = catalogue_now() + make_interval(secs => 2 ^ least(attempts, doublings))
FROM unnest($1::bigint[], $2::bigint[], $3::text[], $4::text[], $5::boolean[], $6::int[]) new (subscription, did, error, made, dropped, doublings)
WHERE (m.subscription, m.did) = (new.subscription, new.did);

-- name: note_made
UPDATE matches SET made = $3 WHERE (subscription, did) = ($1, $2);

-- name: being_erased
SELECT did FROM erasures WHERE did = ANY($1::bigint[]) AND stage::text <> 'scheduled';
