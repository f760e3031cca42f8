-- name: grouping_rule
SELECT created_at, expires_at FROM rules WHERE id = $1 AND grouping <> 'NONE';

-- name: enter
INSERT INTO recall_turns AS t (store, dataset, rule, since, ends)
SELECT * FROM unnest($1::int[], $2::bigint[], $3::bigint[], $4::timestamptz[], $5::timestamptz[])
ON CONFLICT (store, dataset, rule) DO UPDATE SET asked_at = excluded.asked_at, ends = excluded.ends, ended = false,
    entered_at = CASE WHEN t.ended THEN excluded.entered_at ELSE t.entered_at END,
    granted_at = CASE WHEN NOT t.ended THEN t.granted_at END, needs = CASE WHEN NOT t.ended THEN t.needs END,
    cells = CASE WHEN t.ended THEN '{}' ELSE t.cells END;

-- name: stores
SELECT id FROM stores s WHERE (SELECT true FROM recall_turns WHERE store = s.id AND NOT ended LIMIT 1);

-- name: stores_of_rule
SELECT DISTINCT store FROM recall_turns WHERE rule = $1 AND NOT ended;

-- name: line
SELECT dataset, rule, files, coalesce(needs, 0), cells, extract(epoch FROM granted_at)::float8,
    catalogue_now() - greatest(entered_at, (SELECT moved_at FROM recall_lines WHERE store = $1)),
    stalled, asked_at < catalogue_now() - $2::interval,
    needs IS NULL OR (granted_at IS NOT NULL AND NOT stalled) OR asked_at > catalogue_now() - interval '2s' AS due
FROM recall_turns,
    LATERAL (SELECT (granted_at IS NOT NULL AND coalesce(advanced_at, granted_at) < catalogue_now() - $3::interval) IS TRUE) s (stalled)
WHERE store = $1 AND NOT ended ORDER BY since, rule, dataset;

-- name: measure
-- In one snapshot: the bytes that are used, arriving and leaving, and what each dataset lacks and whether its rule is
-- still bringing any there. It needs no more than its rule does, which leaves out what is lost.
SELECT (SELECT ARRAY[coalesce(sum(bytes) FILTER (WHERE part <> 3), 0), coalesce(sum(bytes) FILTER (WHERE part = 1), 0),
            coalesce(sum(bytes) FILTER (WHERE part = 2), 0)]::bigint[]
        FROM counters WHERE kind = 'stored' AND subject = $1::int),
    ARRAY(SELECT (dataset, rule, least(lack.files, owed.files), least(lack.bytes, owed.bytes), coalesce(wanted, false)::int)
        FROM unnest($2::bigint[], $3::bigint[]) asked (dataset, rule),
            LATERAL (SELECT EXISTS (SELECT FROM pending p WHERE p.rule = asked.rule) AS walking OFFSET 0) walk,
            LATERAL (SELECT coalesce(sum(files), 0)::bigint AS files, coalesce(sum(bytes), 0)::bigint AS bytes FROM (
                SELECT files, bytes FROM counters WHERE kind = 'content' AND subject = dataset
                UNION ALL SELECT -files, -bytes FROM counters WHERE kind = 'present' AND subject = dataset AND part = $1) c) lack,
            LATERAL (SELECT sum(files)::bigint AS files, sum(bytes)::bigint AS bytes FROM counters
                     WHERE kind = 'rule' AND subject = rule AND part = 1 AND NOT walking) owed,
            LATERAL (SELECT (SELECT NOT (ended OR paused)
                AND $1 = ANY(coalesce(r.stores, (SELECT stores FROM placements p WHERE (p.rule, p.dataset) = (r.id, asked.dataset)), ARRAY[$1]))
                AND (walking OR EXISTS (SELECT FROM tasks t WHERE t.rule = r.id AND t.store = $1))
                FROM rules r WHERE id = asked.rule) AS wanted) bringing);

-- name: recalled
SELECT coalesce(sum(bytes), 0)::bigint FROM (
    SELECT max(reserved) AS bytes FROM recall_turns
    WHERE store = $1 AND granted_at IS NOT NULL GROUP BY dataset) each;

-- name: measured
UPDATE recall_turns t SET files = new.files, needs = new.needs, cells = string_to_array(new.cells, ' ')::int[],
    advanced_at = CASE WHEN new.files < t.files THEN catalogue_now() ELSE t.advanced_at END
FROM unnest($1::int[], $2::bigint[], $3::bigint[], $4::bigint[], $5::bigint[], $6::text[])
    new (store, dataset, rule, files, needs, cells)
WHERE (t.store, t.dataset, t.rule) = (new.store, new.dataset, new.rule);

-- name: end
UPDATE recall_turns t SET ended = true FROM unnest($1::int[], $2::bigint[], $3::bigint[]) done (store, dataset, rule)
WHERE (t.store, t.dataset, t.rule) = (done.store, done.dataset, done.rule);

-- name: grant
-- The time for which the line has stood still counts against it, or each dataset of a failing tape would hold it anew.
UPDATE recall_turns t SET granted_at = catalogue_now(), reserved = new.bytes,
    advanced_at = greatest(entered_at, (SELECT moved_at FROM recall_lines WHERE store = t.store))
FROM unnest($1::int[], $2::bigint[], $3::bigint[]) new (store, dataset, bytes)
WHERE (t.store, t.dataset) = (new.store, new.dataset) AND NOT ended;

-- name: note_room
-- The line has moved if a dataset has begun in its turn, or there is more room than at any look since the last began.
-- $5 is the room before this look's grants, and $2 after them.
INSERT INTO recall_lines AS l (store, most_room) VALUES ($1, $2)
ON CONFLICT (store) DO UPDATE SET most_room = excluded.most_room,
    moved_at = CASE WHEN $4 OR $5::bigint > l.most_room THEN excluded.moved_at ELSE l.moved_at END
WHERE $3 OR excluded.most_room > l.most_room;

-- name: dissolve
UPDATE recall_turns SET ended = true WHERE store = $1 AND NOT ended;

-- name: forget
WITH lines AS (DELETE FROM recall_lines WHERE store NOT IN (SELECT id FROM stores))
DELETE FROM recall_turns WHERE ctid = ANY(ARRAY(
    SELECT ctid FROM recall_turns WHERE asked_at < catalogue_now() - $1::interval FOR UPDATE SKIP LOCKED));

-- name: pace
-- Bytes a second, for which datasets have lately had to wait.
SELECT sum(bytes)::float8 / nullif(extract(epoch FROM catalogue_now() - min(since))::float8, 0) FROM (
    SELECT max(reserved) AS bytes, greatest(min(entered_at), catalogue_now() - $2::interval) AS since FROM recall_turns
    WHERE store = $1 AND granted_at > greatest(entered_at + interval '1s', catalogue_now() - $2) GROUP BY dataset) each;

-- name: ends
SELECT extract(epoch FROM max(ends) - wall_now())::float8, max(reserved) FROM recall_turns
WHERE store = $1 AND granted_at IS NOT NULL GROUP BY dataset HAVING count(*) = count(ends) AND max(ends) > wall_now();
