-- name: earlier
-- For each request, the rule that it repeats or duplicates. The sum keeps the plan off the index of accounts, with
-- which each request would read all the rules of its account.
SELECT found.uuid, (SELECT (did, digest) FROM stated_rules WHERE uuid = found.uuid),
    (SELECT by_upload FROM rules WHERE uuid = found.uuid), (SELECT moves IS NOT NULL FROM rules WHERE uuid = found.uuid)
FROM unnest($1::uuid[], $2::bigint[], $3::int[], $4::text[]) WITH ORDINALITY new (uuid, did, account, clauses, n),
    LATERAL (SELECT coalesce(
        (SELECT uuid FROM stated_rules WHERE uuid = new.uuid),
        (SELECT uuid FROM rules WHERE uuid = new.uuid),
        (SELECT uuid FROM rules WHERE NOT ended
            AND (did, account + 0, md5(clauses::text)) = (new.did, new.account, md5(new.clauses::jsonb::text)))) AS uuid
        OFFSET 0) found
ORDER BY n;

-- name: twin
-- The sum keeps the plan off the index of accounts.
SELECT uuid FROM rules WHERE NOT ended AND id <> $1
    AND (did, account + 0, md5(clauses::text)) = ($2, $3, md5($4::text::jsonb::text));

-- name: reword
UPDATE rules SET clauses = $2::text::jsonb WHERE id = $1;

-- name: add
WITH stated AS (
    INSERT INTO stated_rules SELECT * FROM unnest($1::uuid[], $2::bigint[], $20::bigint[]) ON CONFLICT DO NOTHING RETURNING uuid)
INSERT INTO rules (uuid, did, account, clauses, grouping, weight, source_expression, activity, priority, locked, purge,
                   comment, notify, meta, stores, subscription, expires_at, erases, by_upload,
                   awaits_upload, order_giver, order_person, order_serial, tapes)
SELECT uuid, did, account, clauses::jsonb, grouping, weight, source_expression, activity, priority, locked, purge,
    comment, notify, meta, stores::int[], subscription, catalogue_now() + lifetime, erases, by_upload, awaits_upload,
    giver, person, CASE WHEN erases THEN next_serial() END, tapes
FROM unnest($1::uuid[], $2::bigint[], $3::int[], $4::text[], $5::text[], $6::text[], $7::text[], $8::text[],
            $9::smallint[], $10::boolean[], $11::boolean[], $12::text[], $13::text[], $14::text[], $15::text[],
            $16::bigint[], $17::interval[], $18::boolean[], $19::boolean[], $21::int[], $22::text[], $23::boolean[],
            $24::smallint[])
    new (uuid, did, account, clauses, grouping, weight, source_expression, activity, priority, locked, purge,
         comment, notify, meta, stores, subscription, lifetime, erases, by_upload, giver, person, awaits_upload, tapes)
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

-- name: unchanged
SELECT FROM rules JOIN unnest($1::bigint[], $2::timestamptz[]) seen (id, updated_at) USING (id, updated_at)
ORDER BY id FOR NO KEY UPDATE OF rules;

-- name: count_as_stated
UPDATE rules SET by_upload = false, updated_at = catalogue_now() WHERE id = ANY($1::bigint[]);

-- name: awaiting
-- The rules of the datasets $1 that await an upload to the stores $3, and are older than the files $2, if given.
SELECT DISTINCT r.id FROM unnest($1::bigint[], $2::bigint[], $3::text[]) joined (dataset, file, store),
    LATERAL (SELECT id, created_at FROM rules WHERE did = joined.dataset AND NOT ended AND awaits_upload
                 AND clauses -> 0 ->> 'expression' = joined.store OFFSET 0) r
WHERE joined.file IS NULL OR r.created_at <= (SELECT created_at FROM dids WHERE id = joined.file);

-- name: note_upload
UPDATE rules SET awaits_upload = false WHERE id = ANY($1::bigint[]) AND awaits_upload;

-- name: get
SELECT * FROM rules WHERE uuid = ANY($1::uuid[]) AND ended IS NOT TRUE;

-- name: take
SELECT * FROM rules WHERE uuid = $1 AND ended IS NOT TRUE FOR NO KEY UPDATE;

-- name: set_purge
UPDATE rules SET purge = $2 WHERE id = $1;

-- name: set_lifetime
-- Only saying "delete after" gives an order. Moving the date does not renew it.
UPDATE rules SET expires_at = catalogue_now() + $2::interval, updated_at = catalogue_now(), timed_at = catalogue_now(),
    wall_ahead = CASE WHEN clause_ends IS NOT NULL THEN wall_ahead END,
    erases = $2 IS NOT NULL AND coalesce($3 AND account IN (SELECT owners(did)), erases),
    order_giver = CASE WHEN $3 THEN $4 ELSE order_giver END, order_person = CASE WHEN $3 THEN $5 ELSE order_person END,
    order_serial = CASE WHEN $3 THEN next_serial() ELSE order_serial END
WHERE id = $1 RETURNING expires_at;

-- name: set_clause_ends
UPDATE rules SET clause_ends = (
    SELECT array_agg(catalogue_now() + lifetime ORDER BY n) FROM unnest($2::interval[]) WITH ORDINALITY given (lifetime, n))
WHERE id = $1;

-- name: renew
UPDATE rules SET updated_at = catalogue_now(),
    expires_at = expires_at + greatest('0', catalogue_now() + $2::interval - expires_at),
    clause_ends = (
        SELECT array_agg(due + greatest('0', catalogue_now() + coalesce(($3::interval[])[n], $2) - due) ORDER BY n)
        FROM unnest(clause_ends) WITH ORDINALITY ends (due, n))
WHERE id = $1;

-- name: note_dates
UPDATE rules r SET wall_ahead = new.ahead FROM unnest($1::bigint[], $2::interval[]) new (id, ahead) WHERE r.id = new.id;

-- name: due
SELECT id, did FROM rules WHERE expires_at <= catalogue_now() AND coalesce(expires_at + wall_ahead <= wall_now(), true)
    AND NOT locked AND NOT ended AND id >> 48 = $2::int AND in_share(ARRAY[id], $3, $4)
    AND NOT EXISTS (SELECT FROM hearings WHERE away AND needs_cell(did, cell))
ORDER BY expires_at LIMIT $1 FOR NO KEY UPDATE SKIP LOCKED;

-- name: early
-- Those with an end that has come only by time that was lost.
SELECT id, lost FROM rules, time_lost(did, timed_at) lost WHERE id = ANY($1::bigint[]) AND EXISTS (
    SELECT FROM unnest(expires_at || clause_ends) due WHERE due <= catalogue_now() AND due + lost > catalogue_now());

-- name: time_lost
-- An owner may act as soon as a cell is back, before its absence is in `silences`.
SELECT id, lost FROM rules, LATERAL (
    SELECT time_lost(did, timed_at) + greatest('0', max(catalogue_now() - greatest(at, timed_at))) AS lost
    FROM hearings WHERE away AND needs_cell(did, cell)) owed
WHERE id = ANY($1::bigint[]) AND lost > '0';

-- name: put_off
UPDATE rules r SET expires_at = expires_at + lost, wall_ahead = wall_ahead - lost, timed_at = catalogue_now(),
    clause_ends = (SELECT array_agg(due + lost ORDER BY n) FROM unnest(clause_ends) WITH ORDINALITY ends (due, n))
FROM unnest($1::bigint[], $2::interval[]) new (id, lost) WHERE r.id = new.id AND r.id = ANY($1);

-- name: on_dids
SELECT id FROM rules WHERE did = ANY($1::bigint[]) AND NOT ended;

-- name: end
-- The rule may have held up an erasure unseen, whose undo window then starts anew.
WITH ended AS (
    UPDATE rules SET ended = true, updated_at = catalogue_now(), shortfall = NULL, stuck_since = NULL
    WHERE id = ANY($1::bigint[]) AND ended IS NOT TRUE RETURNING id, uuid, did),
noted AS (INSERT INTO window_restarts (did) SELECT did FROM ended WHERE EXISTS (SELECT FROM erasures WHERE stage >= 'window'))
TABLE ended;

-- name: keeping_at
SELECT did, account, id FROM rules WHERE did = ANY($2::bigint[]) AND NOT ended AND account + 0 = ANY($3::int[]) AND $1::int = ANY(stores);
