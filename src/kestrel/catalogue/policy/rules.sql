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
WHERE joined.file IS NULL OR r.created_at <= (SELECT created_at FROM did(joined.file));

-- name: note_upload
UPDATE rules SET awaits_upload = false WHERE id = ANY($1::bigint[]) AND awaits_upload;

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

-- name: renew
UPDATE rules SET updated_at = catalogue_now(),
    expires_at = expires_at + greatest('0', catalogue_now() + $2::interval - expires_at),
    clause_ends = (
        SELECT array_agg(due + greatest('0', catalogue_now() + coalesce(($3::interval[])[n], $2) - due) ORDER BY n)
        FROM unnest(clause_ends) WITH ORDINALITY ends (due, n))
WHERE id = $1;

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
    FROM (SELECT at FROM hearings WHERE away AND needs_cell(did, cell)
          UNION ALL SELECT reached_until FROM clock WHERE reached_until < catalogue_now()) absences) owed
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
