-- name: post
-- It returns whether this holder is to divide. With more holders that takes longer, and so is done less often.
INSERT INTO shares (holder, needs) VALUES ($1, $2)
ON CONFLICT (holder) DO UPDATE SET needs = excluded.needs, heard_at = excluded.heard_at
RETURNING (SELECT catalogue_now() - max(divided_at) > count(*) * interval '5 ms' IS NOT FALSE FROM shares);

-- name: refresh
-- `post` and `fetch` in one, with the fence. It does nothing if this holder is to divide.
UPDATE shares SET needs = $2, heard_at = catalogue_now(), told = granted
WHERE holder = $1 AND CASE
    WHEN (SELECT catalogue_now() - max(divided_at) <= count(*) * interval '5 ms' FROM shares) THEN true
    ELSE NOT pg_try_advisory_xact_lock($3::int, 1) END
RETURNING granted, pg_logical_emit_message(true, 'f', '');

-- name: drop_silent
DELETE FROM shares WHERE heard_at < catalogue_now() - $1::interval;

-- name: all
SELECT holder, needs, granted, told FROM shares;

-- name: grant
UPDATE shares SET granted = value FROM jsonb_each($1) WHERE holder = key::bigint;

-- name: fetch
UPDATE shares SET told = granted, divided_at = CASE WHEN $2 THEN catalogue_now() ELSE divided_at END WHERE holder = $1
RETURNING granted;

-- name: leave
DELETE FROM shares WHERE holder = $1;
