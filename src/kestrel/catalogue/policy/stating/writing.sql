-- name: add
WITH stated AS (
    INSERT INTO stated_rules SELECT * FROM unnest($1::uuid[], $2::bigint[], $20::bigint[]) ON CONFLICT DO NOTHING RETURNING uuid)
INSERT INTO rules (uuid, did, account, clauses, grouping, weight, source_expression, activity, priority, locked, purge,
                   comment, notify, meta, stores, subscription, expires_at, erases, by_upload,
                   awaits_upload, order_giver, order_person, order_serial, tapes, ignore_availability)
SELECT uuid, did, account, clauses::jsonb, grouping, weight, source_expression, activity, priority, locked, purge,
    comment, notify, meta, stores::int[], subscription, catalogue_now() + lifetime, erases, by_upload, awaits_upload,
    giver, person, CASE WHEN erases THEN next_serial() END, tapes, ignore_availability
FROM unnest($1::uuid[], $2::bigint[], $3::int[], $4::text[], $5::text[], $6::text[], $7::text[], $8::text[],
            $9::smallint[], $10::boolean[], $11::boolean[], $12::text[], $13::text[], $14::text[], $15::text[],
            $16::bigint[], $17::interval[], $18::boolean[], $19::boolean[], $21::int[], $22::text[], $23::boolean[],
            $24::smallint[], $25::boolean[])
    new (uuid, did, account, clauses, grouping, weight, source_expression, activity, priority, locked, purge,
         comment, notify, meta, stores, subscription, lifetime, erases, by_upload, giver, person, awaits_upload, tapes,
         ignore_availability)
WHERE uuid = ANY(ARRAY(SELECT uuid FROM stated))
ON CONFLICT DO NOTHING RETURNING id, uuid;

-- name: note_shortfall
UPDATE rules r SET shortfall = new.shortfall FROM unnest($1::bigint[], $2::text[]) new (id, shortfall)
WHERE r.id = new.id AND r.id = ANY($1);

-- name: note_past
UPDATE rules r SET moves = new.moves::jsonb, worded_at = new.worded_at
FROM unnest($1::bigint[], $2::text[], $3::timestamptz[]) new (id, moves, worded_at)
WHERE r.id = new.id AND r.id = ANY($1);

-- name: note_completed
UPDATE rules SET completed = true WHERE id = ANY($1::bigint[]);

-- name: note_paused
UPDATE rules SET paused = true WHERE id = ANY($1::bigint[]);

-- name: set_clause_ends
UPDATE rules SET clause_ends = (
    SELECT array_agg(catalogue_now() + lifetime ORDER BY n) FROM unnest($2::interval[]) WITH ORDINALITY given (lifetime, n))
WHERE id = $1;

-- name: note_dates
UPDATE rules r SET wall_ahead = new.ahead FROM unnest($1::bigint[], $2::interval[]) new (id, ahead) WHERE r.id = new.id;
