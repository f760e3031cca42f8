-- name: forget_abandoned
-- Each may have gigabytes, so only a few go at a time.
DELETE FROM dumps WHERE id IN (
    SELECT id FROM dumps WHERE state = 'receiving' AND received_at < catalogue_now() - $1::interval LIMIT 2 FOR UPDATE SKIP LOCKED);

-- name: abandon
DELETE FROM dumps WHERE id = $1 AND state = 'receiving';

-- name: begin
INSERT INTO dumps (store, name, sender, earliest, latest, prefix) VALUES ($1, $2, $3, $4, $4, $5) RETURNING id;

-- name: get
SELECT * FROM dumps WHERE id = $1;

-- name: hold_state
SELECT state FROM dumps WHERE id = $1 FOR SHARE;

-- name: add_part
INSERT INTO {table} VALUES ($1, $2, $3) ON CONFLICT (dump, number) DO UPDATE SET data = excluded.data;

-- name: finish
UPDATE dumps SET state = 'received', received_at = catalogue_now(), parts = $2 WHERE id = $1 AND state = 'receiving' RETURNING id;

-- name: part_numbers
SELECT number FROM dump_parts WHERE dump = $1 UNION ALL SELECT number FROM collected_parts WHERE dump = $1 ORDER BY number;

-- name: part
SELECT data FROM dump_parts WHERE dump = $1 AND number = $2 UNION ALL SELECT data FROM collected_parts WHERE dump = $1 AND number = $2;

-- name: drop_parts
WITH collected AS (DELETE FROM collected_parts WHERE dump = $1) DELETE FROM dump_parts WHERE dump = $1;

-- name: collect_lost_again
-- A table loses all its rows at once, so the first part tells.
WITH lost AS (
    UPDATE dumps d SET state = 'refused', note = $1 WHERE state > 'receiving' AND state < 'judged' AND parts > 0
        AND (SELECT true FROM collected_parts WHERE (dump, number) = (d.id, 0)
             UNION ALL SELECT true FROM dump_parts WHERE (dump, number) = (d.id, 0)) IS NULL
    RETURNING store)
UPDATE dump_collection SET wanted = true WHERE store = ANY(ARRAY(TABLE lost));

-- name: stores_to_inspect
SELECT DISTINCT store FROM dumps WHERE state = 'received';

-- name: next_to_inspect
SELECT * FROM dumps WHERE state = 'received' AND store = $1 ORDER BY id LIMIT 1;

-- name: accept
UPDATE dumps SET state = 'waiting', earliest = $2, latest = $3, prefix = $4, failure = NULL
WHERE id = $1 AND state = 'received';

-- name: refuse
UPDATE dumps SET state = 'refused', note = $2 WHERE id = $1 AND state < 'judged' RETURNING id;

-- name: note_failure
UPDATE dumps SET failure = $2, failures = failures + $3::bool::int WHERE id = $1 AND state < 'judged' RETURNING failures;

-- name: note_newest
UPDATE dumps SET shows_until = greatest(shows_until, CASE WHEN twins.dumps > 0 THEN twins.shown ELSE $4 END)
FROM (SELECT count(*) AS dumps, min(shows_until) AS shown FROM dumps
      WHERE store = $2 AND state = 'judged' AND digest = $3) twins
WHERE id = $1;

-- name: stores_to_judge
SELECT store FROM dumps WHERE state IN ('waiting', 'judging')
    AND (state = 'judging' OR NOT searched OR received_at + $1::interval <= catalogue_now())
GROUP BY store ORDER BY min(latest);

-- name: start_judging
UPDATE dumps SET state = 'judging' WHERE state IN ('waiting', 'judging') AND id = (
    SELECT id FROM dumps WHERE state IN ('waiting', 'judging') AND store = $1
        AND (state = 'judging' OR received_at + $2::interval <= catalogue_now())
    ORDER BY state DESC, latest LIMIT 1)
RETURNING *;

-- name: next_to_search
SELECT * FROM dumps WHERE state = 'waiting' AND store = $1 AND NOT searched ORDER BY latest LIMIT 1;

-- name: note_search
UPDATE dumps SET searched = true, files = $2, missing = $3, differing = $4, note = $5, failure = NULL
WHERE id = $1 AND state = 'waiting';

-- name: stores_without_verdict
SELECT name FROM stores s
WHERE NOT EXISTS (SELECT FROM dumps WHERE store = s.id AND state = 'judged' AND received_at >= $1)
    OR EXISTS (SELECT FROM dark_files WHERE store = s.id AND state = 'sighted' AND note IS NULL)
ORDER BY name;

-- name: has_newer
SELECT EXISTS (SELECT FROM dumps WHERE store = $1 AND state = 'judged' AND latest > $2);

-- name: twin
SELECT * FROM dumps WHERE store = $1 AND state = 'judged' AND digest = $2 ORDER BY id LIMIT 1;

-- name: conclude
UPDATE dumps SET state = 'judged', searched = true, judged_at = catalogue_now(), digest = $2, files = $3, missing = $4, differing = $5,
    unlisted = $6, note = $7
WHERE id = $1 AND state = 'judging' RETURNING id;

-- name: schedule_new_stores
INSERT INTO dump_collection (store) SELECT id FROM stores WHERE id NOT IN (SELECT store FROM dump_collection)
ON CONFLICT DO NOTHING;

-- name: stores_to_collect
SELECT store FROM dump_collection c WHERE (wanted OR tried_at + $1::interval <= catalogue_now())
    AND NOT EXISTS (SELECT FROM dumps d WHERE d.state = 'received' AND d.store = c.store);

-- name: want_collection
INSERT INTO dump_collection (store, wanted) VALUES ($1, true) ON CONFLICT (store) DO UPDATE SET wanted = true;

-- name: was_collected
SELECT EXISTS (SELECT FROM dumps WHERE store = $1 AND name = $2 AND state IN ('received', 'waiting', 'judging', 'judged'));

-- name: note_collection
UPDATE dump_collection SET tried_at = catalogue_now(), problem = $2, wanted = $3 WHERE store = $1;
