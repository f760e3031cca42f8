-- name: start
-- New orders start a new pass, with nothing to show from the old ones.
INSERT INTO drains AS d (store, destination, move_rules, dead) VALUES ($1, $2, $3, $4)
ON CONFLICT (store) DO UPDATE SET destination = $2, move_rules = $3, dead = $4, after_file = 0, pass = d.pass + 2,
    pass_from = catalogue_now(), emptied = false
WHERE (d.destination, d.move_rules, d.dead) <> ($2, $3, $4) RETURNING true;

-- name: set_heirs
-- By the clock, with the grid held, so that every rule which saw the store open is older. So are all subscriptions' words.
WITH named AS (
    UPDATE stores SET heirs = $2, heirs_at = CASE WHEN $2::text IS NOT NULL THEN catalogue_clock() END
    WHERE id = $1 AND heirs IS DISTINCT FROM $2 RETURNING id)
UPDATE subscriptions SET readings = (
    SELECT jsonb_agg(one || jsonb_build_object('drained', jsonb_path_query_array(one, '$.drained[*] ? (@ != $id)', to_jsonb(named))) ORDER BY n)
    FROM jsonb_array_elements(readings) WITH ORDINALITY each (one, n))
FROM named WHERE jsonb_path_exists(readings, '$[*].drained[*] ? (@ == $id)', to_jsonb(named));

-- name: cancel
DELETE FROM drains WHERE store = $1;

-- name: hasten_rescues
-- Those of written-off files rest for long, and the drain waits for their word.
UPDATE tasks SET due = catalogue_now() WHERE id = ANY(ARRAY(
    SELECT id FROM tasks WHERE job = 'rescue' AND holder IS NULL AND store = $1 FOR NO KEY UPDATE SKIP LOCKED));

-- name: doubt_deaths
UPDATE drains SET dead = false WHERE dead RETURNING store;

-- name: end_rests
-- The rest after a long pass ends early once the store is empty.
UPDATE drains d SET pass_from = catalogue_now() WHERE pass_from > catalogue_now() + '1 second' AND NOT emptied
    AND (SELECT coalesce(sum(files), 0) FROM counters WHERE kind = 'stored' AND subject = d.store) = 0;

-- name: due
SELECT store FROM drains WHERE pass_from <= catalogue_now();

-- name: take
SELECT * FROM drains WHERE store = $1 AND pass_from <= catalogue_now() FOR UPDATE SKIP LOCKED;

-- name: get
SELECT * FROM drains WHERE store = $1 FOR UPDATE;

-- name: is_emptied
SELECT emptied FROM drains WHERE store = $1;

-- name: advance
UPDATE drains SET after_file = $2 WHERE store = $1;

-- name: end_pass
-- It rests for as long as the pass took, so that a drain which is held up costs little.
WITH superseded AS (DELETE FROM drain_remains WHERE store = $1 AND pass < $2)
UPDATE drains SET pass = $2 + 1, after_file = 0, emptied = $3,
    pass_from = catalogue_now() + greatest(least(catalogue_now() - pass_from, '10 minutes'), '1 second') WHERE store = $1;

-- name: note_remains
INSERT INTO drain_remains AS r (store, pass, cause, rule, files, bytes, example)
SELECT * FROM unnest($1::int[], $2::int[], $3::text[], $4::bigint[], $5::bigint[], $6::bigint[], $7::text[])
ON CONFLICT (store, pass, cause, rule) DO UPDATE SET files = r.files + excluded.files, bytes = r.bytes + excluded.bytes;

-- name: note_refusal
UPDATE drain_remains SET refusal = $5 WHERE (store, pass, cause, rule) = ($1, $2, $3, $4);

-- name: moves_of
SELECT file, rule FROM drain_moves WHERE file = ANY($1::bigint[]);

-- name: moves
SELECT count(*) FROM drain_moves;

-- name: add_moves
INSERT INTO drain_moves SELECT did, id, $2 FROM rules WHERE uuid = ANY($1::uuid[]) ON CONFLICT DO NOTHING;

-- name: drifting
SELECT EXISTS (SELECT FROM drifts WHERE store = $1) OR EXISTS (SELECT FROM set_aside WHERE step = $2 AND item[2] = $1);

-- name: review_moves
-- A move is over when its file has left, its rule has ended, or its drain has been cancelled.
-- With EXISTS in place of the arrays, the planner may read all replicas for each page.
SELECT m.file, m.rule, coalesce(r.ended, true) OR d.store IS NULL
    OR m.store <> ALL(ARRAY(SELECT store FROM replicas_of(m.file) WHERE state = 'available')),
    r.clauses -> 0 ->> 'expression', m.store, d.destination
FROM (SELECT * FROM drain_moves WHERE file > $1 ORDER BY file LIMIT $2) m
LEFT JOIN rules r ON r.id = m.rule LEFT JOIN drains d ON d.store = m.store ORDER BY m.file;

-- name: forget_moves
DELETE FROM drain_moves m USING unnest($1::bigint[], $2::bigint[]) over (file, rule)
WHERE (m.file, m.rule) = (over.file, over.rule);

-- name: hasten_deletions
UPDATE tasks SET due = catalogue_now() WHERE id = ANY(ARRAY(
    SELECT id FROM tasks WHERE job = 'reap' AND holder IS NULL AND store = $1 AND error = $2 FOR NO KEY UPDATE SKIP LOCKED));
