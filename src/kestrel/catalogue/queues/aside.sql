-- name: add
INSERT INTO set_aside (step, kind, item, error) SELECT $1, $2, item::bigint[], $4 FROM unnest($3::text[]) item ORDER BY 3
ON CONFLICT (step, item) DO UPDATE SET asked = set_aside.asked + 1, awaits = NULL;

-- name: fail
INSERT INTO set_aside AS a (step, kind, item, error, failures) SELECT $1, $2, item::bigint[], $4, 1 FROM unnest($3::text[]) item
ORDER BY 3
ON CONFLICT (step, item) DO UPDATE SET failures = a.failures + 1, error = $4, awaits = NULL,
    not_before = catalogue_now() + make_interval(secs => least(2 ^ least(a.failures, 20) - 1, $5));

-- name: park
-- It has one failure, so that the status shows it.
INSERT INTO set_aside AS a (step, kind, item, error, failures, awaits, not_before)
VALUES ($1, $2, $3, $4, 1, $5, catalogue_now() + make_interval(secs => $6))
ON CONFLICT (step, item) DO UPDATE SET failures = greatest(a.failures, 1), error = $4, awaits = $5, not_before = excluded.not_before;

-- name: ask_again
UPDATE set_aside SET asked = asked + 1, awaits = NULL WHERE step = $1 AND item IN (SELECT unnest($2::text[])::bigint[]) RETURNING item;

-- name: claim
-- A rest that is longer than any can be shows that the clock was set back.
UPDATE set_aside SET not_before = catalogue_now() + make_interval(secs => $3) WHERE (step, item) = (
    SELECT step, item FROM set_aside a
    WHERE step = $1 AND not_before NOT BETWEEN catalogue_now() AND catalogue_now() + make_interval(secs => $2) + '1 min'
        AND (awaits = ANY($4::int[])) IS NOT TRUE
        AND NOT EXISTS (SELECT FROM in_hand h WHERE h.step = $1 AND worker IS NOT NULL AND items = ARRAY[a.item::text])
    ORDER BY not_before LIMIT 1 FOR UPDATE SKIP LOCKED)
RETURNING item, failures, asked;

-- name: of_step
SELECT item FROM set_aside WHERE step = $1;

-- name: waiting
SELECT step FROM unnest($1::text[]) steps (step) WHERE (SELECT true FROM set_aside a WHERE a.step = steps.step LIMIT 1);

-- name: clear
WITH wanted_again AS (
    UPDATE set_aside SET not_before = catalogue_now(), failures = 0 WHERE (step, item) = ($1, $2) AND asked <> $3)
DELETE FROM set_aside WHERE (step, item, asked) = ($1, $2, $3);

-- name: take_in_hand
INSERT INTO in_hand (id, worker, step, kind, items) SELECT $1, $2, $3, $4, $5 FROM set_config('synchronous_commit', 'off', true)
ON CONFLICT (id) DO UPDATE SET worker = $2, items = $5;

-- name: put_down
DELETE FROM in_hand USING set_config('synchronous_commit', 'off', true) WHERE id = ANY($1::bigint[]);

-- name: put_all_down
DELETE FROM in_hand USING set_config('synchronous_commit', 'off', true) WHERE worker = $1;

-- name: dropped
-- What dead workers had in hand. Each comes with those of its items that are set aside, or have been dropped before.
-- Every daemon asks, so it waits for nothing.
WITH forgotten AS (DELETE FROM in_hand WHERE id = ANY(ARRAY(
    SELECT id FROM in_hand WHERE worker IS NULL AND since NOT BETWEEN catalogue_now() - interval '1 hour' AND catalogue_now() + '1 min'
    FOR UPDATE SKIP LOCKED)))
UPDATE in_hand h SET worker = NULL, since = catalogue_now() FROM set_config('synchronous_commit', 'off', true)
WHERE id = ANY(ARRAY(
    SELECT id FROM in_hand held WHERE worker IS NOT NULL
        AND NOT EXISTS (SELECT FROM workers w WHERE w.id = held.worker AND seen_at > catalogue_now() - make_interval(secs => $1))
    FOR UPDATE SKIP LOCKED))
RETURNING step, kind, ARRAY(SELECT unnest(items) INTERSECT (
    SELECT unnest(items) FROM in_hand earlier WHERE earlier.step = h.step AND earlier.worker IS NULL
    UNION ALL SELECT item::text FROM set_aside a WHERE a.step = h.step));

-- name: look_at_hands
SELECT ARRAY(SELECT id FROM in_hand WHERE worker = $2), EXISTS (SELECT FROM in_hand h WHERE worker IS NOT NULL
    AND NOT EXISTS (SELECT FROM workers w WHERE w.id = h.worker AND seen_at > catalogue_now() - make_interval(secs => $1)));
