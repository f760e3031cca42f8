-- name: add
-- A backup that had no clock has just been given one, which says nothing of its age.
INSERT INTO origins (id, moment, mark)
SELECT (SELECT count(*) FROM origins),
    greatest('epoch', (SELECT moment FROM clock WHERE $1), (SELECT at FROM event_batches ORDER BY last_id DESC NULLS LAST LIMIT 1)),
    (SELECT coalesce(max(created_at), 'epoch') FROM dump_marks);

-- name: add_facts
WITH packed AS (INSERT INTO origin_blocks SELECT block, key, places, vals FROM metadata_blocks)
INSERT INTO origin_facts
SELECT dataset, file >> 14, array_agg(file) FROM all_contents GROUP BY 1, 2
UNION ALL SELECT parent, child >> 14, array_agg(child) FROM links GROUP BY 1, 2
UNION ALL SELECT did, -1, array_agg(hashtextextended(key || ' = ' || value::text, 0)) || array_agg(hashtextextended(split_part(key, ' = ', 1), 0))
    FROM metadata GROUP BY 1
UNION ALL SELECT did, -2, array_agg(hashtextextended(replace(uuid::text, '-', ''), 0)) FROM rules WHERE NOT ended GROUP BY 1
UNION ALL SELECT id, -3, ARRAY[hashtextextended('', 0)] FROM collections WHERE NOT open;

-- name: begin
UPDATE origins SET began = catalogue_now(), grid = $1 WHERE id = (SELECT max(id) FROM origins);

-- name: listed
SELECT began, moment, mark FROM origins ORDER BY id;

-- name: grid
SELECT grid FROM origins ORDER BY id DESC LIMIT 1;

-- name: own
-- What is gone must have been there at first, and what is there must not.
SELECT w.* FROM unnest($1::text[], $2::text[], $3::text[], $4::text[]) w (kind, name, account, detail)
LEFT JOIN did_named(split_part(w.name, ':', 1), substr(w.name, strpos(w.name, ':') + 1)) d ON true
LEFT JOIN did_named(split_part(w.detail, ':', 1), substr(w.detail, strpos(w.detail, ':') + 1)) m
    ON w.kind IN ('attachment', 'detachment')
LEFT JOIN origin_facts f ON f.did = d.id
    AND f.block = coalesce(m.id >> 14, CASE w.kind WHEN 'closing' THEN -3 WHEN 'reopening' THEN -3 WHEN 'rule removal' THEN -2 ELSE -1 END)
LEFT JOIN LATERAL (
    SELECT w.kind = 'metadata removal' OR w.detail = key || ' = ' || value_in(places, vals, d.id)::text AS had FROM origin_blocks
    WHERE w.kind IN ('metadata', 'metadata removal') AND (block, key) = (d.id >> 6, split_part(w.detail, ' = ', 1))
        AND value_in(places, vals, d.id) IS NOT NULL OFFSET 0) packed ON true
WHERE (w.kind IN ('detachment', 'metadata removal', 'reopening', 'rule removal')) = coalesce(packed.had,
    coalesce(m.id, hashtextextended(CASE w.kind WHEN 'metadata removal' THEN split_part(w.detail, ' = ', 1) ELSE w.detail END, 0))
    = ANY(f.facts), false);
