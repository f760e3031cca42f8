-- name: parts
SELECT id FROM collection_dids WHERE id > $1 AND id < $2 ORDER BY id LIMIT $3;

-- name: spread
SELECT DISTINCT collection FROM parts WHERE collection > $1 AND collection < $2 ORDER BY collection LIMIT $3;

-- name: spread_to
SELECT DISTINCT collection FROM parts WHERE collection > $1 AND collection < $2 AND cell = ANY($4::int[])
ORDER BY collection LIMIT $3;

-- name: held
SELECT id, scope || ':' || name, state = 'erased' FROM dids_of($1::bigint[]);

-- name: parents
SELECT DISTINCT parent FROM links
WHERE child = ANY($1::bigint[]) AND EXISTS (SELECT FROM live_did(parent) OFFSET 0);

-- name: names
SELECT scope || ':' || name FROM dids_of($1::bigint[])
UNION ALL SELECT uuid::text FROM rules WHERE did = ANY($1) AND NOT ended;

-- name: note_stated
INSERT INTO stated_rules SELECT uuid, did FROM rules WHERE did = ANY($1::bigint[]) AND NOT ended ON CONFLICT DO NOTHING;

-- name: add_parts
INSERT INTO parts SELECT * FROM unnest($1::bigint[], $2::int[]) ON CONFLICT DO NOTHING;

-- name: rules
SELECT id, did, EXISTS (SELECT FROM placements WHERE rule = r.id) FROM rules r
WHERE id > $1 AND NOT ended AND (did >> 48 <> $3 OR EXISTS (SELECT FROM parts WHERE collection = did)) ORDER BY id LIMIT $2;

-- name: drop_parts
-- A part that is erased empties itself, and follows no more.
DELETE FROM parts WHERE collection = ANY($1) AND (collection, cell) IN (SELECT * FROM unnest($1::bigint[], $2::int[]));

-- name: orders
-- Those that may take files of this cell.
SELECT did || ' ' || serial FROM (
    SELECT did, serial FROM all_orders WHERE did = ANY($1::bigint[])
    UNION ALL SELECT did, coalesce(order_serial, 0) FROM rules WHERE did = ANY($1) AND erases AND NOT ended) given
WHERE EXISTS (SELECT FROM members(did) OFFSET 0);

-- name: final_orders
SELECT to_jsonb(given) FROM (
    SELECT did, account, giver, person, cause, serial FROM erasures WHERE did = ANY($1::bigint[]) AND stage::text = 'final'
    UNION ALL SELECT * FROM spent_orders WHERE did = ANY($1)) given;

-- name: empty_erased
-- By the orders $2. One that no cell knows has no giver, and so takes no file.
INSERT INTO erasures (did, account, giver, person, cause, serial, stage, due)
SELECT id, coalesce(account, owner), coalesce(giver, 0), person, coalesce(cause, 'erase'), coalesce(serial, 0), 'final', catalogue_now()
FROM collection_dids d LEFT JOIN jsonb_populate_recordset(NULL::spent_orders, $2) given ON did = id
WHERE id = ANY($1::bigint[]) AND state::text = 'erased' AND EXISTS (SELECT FROM collections WHERE id = d.id OFFSET 0)
ON CONFLICT DO NOTHING;

-- name: distrust
UPDATE restores SET trusted = false WHERE NOT compared;

-- name: timed_rules
SELECT id, did, timed_at FROM rules WHERE did = ANY($1::bigint[]) AND NOT ended AND num_nonnulls(expires_at, clause_ends) > 0;

-- name: timed_orders
SELECT (did, serial), did, timed_at FROM all_orders WHERE did = ANY($1::bigint[]) AND NOT begun;

-- name: time_lost
SELECT time_lost($1, $2);

-- name: repaired
-- What migrations may have done to rules at their home, which a part lacks although it has come further.
SELECT id, by_upload, awaits_upload, coalesce(moves @> '[{"state": "due"}]', false)
FROM owed_to_parts JOIN rules ON did = collection
WHERE collection = ANY($1::bigint[]) AND NOT ended;

-- name: repair_again
UPDATE rules r SET by_upload = r.by_upload AND was.by_upload, awaits_upload = r.awaits_upload OR was.awaits_upload,
    moves = CASE WHEN NOT due THEN moves ELSE
    coalesce(jsonb_path_query_array(moves, '$[*] ? (@.reason != "review")'), '[]') || '{"reason": "review", "state": "due"}' END
FROM unnest($1::bigint[], $2::boolean[], $3::boolean[], $4::boolean[]) was (id, by_upload, awaits_upload, due)
WHERE r.id = was.id AND NOT ended;

-- name: deadlines
-- An order that gets another date gets another serial.
SELECT did, serial, NULL::bigint, due, timed_at, NULL::timestamptz AS changed_at FROM all_orders
WHERE did = ANY($1::bigint[]) AND NOT begun
UNION ALL SELECT did, NULL, id, expires_at, timed_at, updated_at FROM rules
WHERE did = ANY($1) AND NOT ended AND expires_at IS NOT NULL AND clause_ends IS NULL;

-- name: keep_deadlines
-- Their way through two clocks has moved them a little, which the comparison would take for their owners' doing.
WITH was AS (
    SELECT *, due + time_lost(did, timed_at) + interval '1 minute' AS latest
    FROM unnest($1::bigint[], $2::bigint[], $3::bigint[], $4::timestamptz[], $5::timestamptz[]) was (did, serial, rule, due, timed_at)),
own AS (
    UPDATE erasures e SET due = was.due, timed_at = was.timed_at FROM was
    WHERE (e.did, e.serial) = (was.did, was.serial) AND e.stage = 'scheduled' AND e.due <= latest),
queued AS (
    UPDATE queued_orders q SET due = was.due, timed_at = was.timed_at FROM was
    WHERE (q.did, q.serial) = (was.did, was.serial) AND NOT q.begun AND q.due <= latest)
UPDATE rules r SET expires_at = was.due, timed_at = was.timed_at, wall_ahead = wall_ahead + (expires_at - was.due) FROM was
WHERE r.id = was.rule AND r.expires_at BETWEEN was.due - interval '1 minute' AND latest;
