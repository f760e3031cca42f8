-- name: page
-- One snapshot for the bounds and the events.
SELECT f.epoch, f.trimmed_tx, f.trimmed_id, pg_snapshot_xmax(pg_current_snapshot()) AS unborn, e.*
FROM feed f LEFT JOIN LATERAL (
    SELECT own.* FROM (
        SELECT tx, last_id FROM event_batches
        WHERE (tx, last_id) > (coalesce($1::xid8, f.trimmed_tx), coalesce($2::bigint, f.trimmed_id))
            AND tx < (SELECT feed_horizon()) AND tx NOT IN (SELECT tx FROM stranded)
        ORDER BY tx, last_id OFFSET 0) b,
    -- Batch by batch, so that no plan can unpack and sort all that follows the page.
    LATERAL (SELECT * FROM events WHERE (tx, last_id) = (b.tx, b.last_id)
                 AND (tx, id) > (coalesce($1, f.trimmed_tx), coalesce($2, f.trimmed_id)) ORDER BY id) own
    LIMIT $3) e ON true
ORDER BY e.tx, e.id;

-- name: head
SELECT epoch, feed_horizon() FROM feed;

-- name: strand
INSERT INTO stranded SELECT tx, tx FROM pg_snapshot_xip(pg_current_snapshot()) tx
WHERE tx::xid IN (SELECT transaction FROM pg_prepared_xacts WHERE gid = ANY($1::text[])) ON CONFLICT DO NOTHING;

-- name: any_stranded
SELECT EXISTS (SELECT FROM stranded);

-- name: pass_stranded
-- A snapshot that has both the row and its transaction still running proves that no reader has been given its events,
-- and that nothing which has ended came after it.
WITH running (tx) AS (SELECT pg_snapshot_xip(pg_current_snapshot())),
passed AS (
    UPDATE stranded SET place = next_place, next_place = DEFAULT
    WHERE (tx, next_place) IN (  -- So a row that another steward has just changed is left alone.
        SELECT tx, next_place FROM stranded JOIN running USING (tx)
        WHERE next_place < ALL(TABLE running EXCEPT SELECT tx FROM stranded))),
ended AS (DELETE FROM stranded WHERE tx NOT IN (TABLE running) RETURNING *)
-- In a backup from another server, the place may lie in this one's future.
UPDATE event_batches b SET tx = least((SELECT place FROM ended WHERE ended.tx = b.tx), pg_current_xact_id())
WHERE tx = ANY(ARRAY(SELECT tx FROM ended WHERE place > tx));

-- name: bounds
SELECT trimmed_tx, trimmed_id FROM feed FOR UPDATE SKIP LOCKED;

-- name: last_old
-- The end of the run of old events with which the feed begins. Deletions are not old before $5.
SELECT tx, id FROM (
    SELECT tx, id, bool_and(old) OVER (ORDER BY tx, id) AS all_old FROM (
        SELECT tx, last_id AS id,
            at < catalogue_now() - $3::interval AND (at < catalogue_now() - $5::interval OR NOT words ? 'replica.deleted') AS old
        FROM event_batches WHERE (tx, last_id) > ($1::xid8, $2::bigint)
            AND tx < least(pg_snapshot_xmin(pg_current_snapshot()), (SELECT min(tx) FROM stranded))
        ORDER BY tx, last_id LIMIT $4) first) run
WHERE all_old ORDER BY tx DESC, id DESC LIMIT 1;

-- name: begins_old
-- Or something before its beginning was kept for a webhook, and is not awaited any more.
SELECT (SELECT at < catalogue_now() - $1::interval FROM event_batches
        WHERE (tx, last_id) > (trimmed_tx, trimmed_id) ORDER BY tx, last_id LIMIT 1)
    OR (SELECT (tx, last_id) <= (trimmed_tx, trimmed_id) AND (tx, last_id) <= ALL(SELECT after_tx, after_id FROM webhooks)
        FROM event_batches ORDER BY tx, last_id LIMIT 1)
FROM feed;

-- name: trim_sent
-- The first $3 batches up to the feed's beginning, as far as every webhook has passed them.
WITH gone AS (
    DELETE FROM event_batches b USING (SELECT tx, last_id FROM event_batches ORDER BY tx, last_id LIMIT $3) first
    WHERE (b.tx, b.last_id) = (first.tx, first.last_id) AND (first.tx, first.last_id) <= ($1::xid8, $2::bigint)
        AND (first.tx, first.last_id) <= ALL(SELECT after_tx, after_id FROM webhooks)
    RETURNING 1)
SELECT count(*) FROM gone;

-- name: trim
-- A batch stays, before the feed's beginning, while it has a kind that a webhook awaits. Returns how many were passed.
WITH gone AS (
    DELETE FROM event_batches WHERE (tx, last_id) > ($1::xid8, $2::bigint) AND (tx, last_id) <= ($3::xid8, $4::bigint)
        AND NOT EXISTS (
            SELECT FROM webhooks WHERE (after_tx, after_id) < (tx, last_id) AND (kinds = '{}' OR EXISTS (
                SELECT FROM jsonb_array_elements_text(words) word WHERE kinds && ARRAY[word, split_part(word, '.', 1)])))),
moved AS (UPDATE feed SET trimmed_tx = $3, trimmed_id = $4)
SELECT count(*) FROM event_batches WHERE (tx, last_id) > ($1, $2) AND (tx, last_id) <= ($3, $4);

-- name: renumber
-- Another server's transaction ids may lie in this one's future. Events are then in the order of their ids, and each
-- webhook goes back to before the first that it lacks.
WITH ahead AS MATERIALIZED (
    SELECT greatest((SELECT max(tx) FROM event_batches), max(after_tx), max(pg_snapshot_xmax(added_in))) >= pg_current_xact_id() AS so
    FROM webhooks),
places AS (
    UPDATE webhooks w SET after_tx = '1', added_in = NULL, after_id = coalesce(
        (SELECT min(last_id - cardinality(dids)) FROM event_batches
         WHERE (tx, last_id) > (w.after_tx, w.after_id) AND pg_visible_in_snapshot(tx, w.added_in) IS NOT TRUE),
        (SELECT max(last_id) FROM event_batches), 0)
    WHERE (SELECT so FROM ahead))
UPDATE event_batches SET tx = '1' WHERE (SELECT so FROM ahead);

-- name: last_id
SELECT pg_sequence_last_value('event_batches_last_id_seq');

-- name: new_epoch
-- No id that was given out after the backup is given out again. The clock allows for a catalogue that cannot say.
-- Other cells than 0 have 47 bits, so they allow for a batch each millisecond from 2025 to 2059.
UPDATE feed SET epoch = DEFAULT, trimmed_tx = DEFAULT, trimmed_id = DEFAULT
RETURNING setval('event_batches_last_id_seq', greatest(
    $1::bigint, pg_sequence_last_value('event_batches_last_id_seq'),
    CASE (SELECT id FROM this_cell) WHEN 0 THEN extract(epoch FROM wall_clock()) * 1e6
        ELSE extract(epoch FROM wall_clock() - '2025-01-01Z') * 128e3 END::bigint));
