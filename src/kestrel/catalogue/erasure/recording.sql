-- name: record
-- It takes the place only of a lifetime that is not over, and remembers that.
INSERT INTO erasures AS e (did, account, giver, person, cause, serial, held_at, window_from, stage, due)
SELECT did, account, giver, person, cause, coalesce(serial, next_serial()), held_at, window_from,
    CASE WHEN due IS NULL THEN 'scheduled' ELSE 'window' END::erasure_stage, coalesce(due, catalogue_now())
FROM unnest($1::bigint[], $2::int[], $3::int[], $4::text[], $5::text[], $6::bigint[], $7::int[], $8::timestamptz[],
    $9::timestamptz[]) new (did, account, giver, person, cause, serial, held_at, window_from, due)
ON CONFLICT (did) DO UPDATE SET account = excluded.account, giver = excluded.giver, person = excluded.person,
    cause = excluded.cause, serial = excluded.serial, held_at = excluded.held_at, window_from = excluded.window_from,
    stage = excluded.stage, due = excluded.due, displaced = to_jsonb(e)
WHERE e.stage = 'scheduled' AND e.due > catalogue_now()
RETURNING did, due;
