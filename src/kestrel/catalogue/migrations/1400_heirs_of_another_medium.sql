-- A drain could send a rule for a tape to an heir that is a disk. Such a rule is placed again, by its home.
WITH ever AS (SELECT id, tape FROM stores UNION ALL SELECT id, tape FROM former_stores)
UPDATE rules r SET moves = (
    SELECT jsonb_agg(CASE WHEN move ->> 'reason' = 'drain' THEN move || '{"state": "due"}' ELSE move END ORDER BY n)
    FROM jsonb_array_elements(r.moves) WITH ORDINALITY each (move, n))
WHERE r.moves IS NOT NULL AND NOT ended AND id >> 48 = (SELECT id FROM this_cell) AND EXISTS (
    SELECT FROM moves m, jsonb_each(m."to") clause, jsonb_array_elements_text(clause.value) heir (id)
    WHERE m.rule = r.id AND m.source IN (SELECT id FROM ever WHERE tape) AND heir.id::int IN (SELECT id FROM ever WHERE NOT tape));
