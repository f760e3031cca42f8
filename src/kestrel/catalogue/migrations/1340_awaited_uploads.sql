ALTER TABLE rules ADD awaits_upload boolean NOT NULL DEFAULT false;

-- An upload's rule that was given a sentence or a lifetime is its owner's word. So is one that has changed, if the
-- history no longer tells how.
UPDATE rules r SET by_upload = false
WHERE by_upload AND NOT ended AND updated_at > created_at AND did >> 48 = (SELECT id FROM this_cell) AND (
    SELECT bool_or(e.kind = 'rule.changed' AND e.detail ~ '^(never )?expires') OR bool_or(e.kind = 'rule.added') IS NOT TRUE
    FROM events_of(r.did) e WHERE e.rule = r.uuid);

-- Likewise those that an undo would bring back.
WITH stated AS (
    SELECT did, ARRAY(SELECT e.rule FROM events_of(x.did) e
                      WHERE e.kind = 'rule.changed' AND e.detail ~ '^(never )?expires') AS rules
    FROM erasures x WHERE ended @> '[{"by_upload": true}]' AND did >> 48 = (SELECT id FROM this_cell))
UPDATE erasures x SET ended = (
    SELECT jsonb_agg(CASE WHEN (one ->> 'uuid')::uuid = ANY(rules) THEN one || '{"by_upload": false}' ELSE one END ORDER BY n)
    FROM jsonb_array_elements(ended) WITH ORDINALITY each (one, n))
FROM stated WHERE x.did = stated.did AND rules <> '{}';
