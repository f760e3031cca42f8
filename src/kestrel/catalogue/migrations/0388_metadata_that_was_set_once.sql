-- If a collection's history is whole and shows no second change of its metadata, a waiting match of an earlier release was
-- taken either with today's values or with none. Both replace the unknown ones.
UPDATE matches m SET taken_as = (
    SELECT ARRAY[jsonb_object_agg(key, CASE WHEN value IS NULL THEN '[]' ELSE jsonb_build_array(value) END),
                 jsonb_object_agg(key, '[]'::jsonb)]
    FROM jsonb_object_keys(m.taken_as[1]) key LEFT JOIN (SELECT key, value FROM metadata WHERE did = m.did) today USING (key))
WHERE CASE WHEN due IS NOT NULL AND cardinality(taken_as) = 1 AND taken_as[1] @? 'strict $.* ? (@ == null)' THEN (
    SELECT bool_or(kind IN ('dataset.created', 'container.created')) AND count(*) FILTER (WHERE kind = 'metadata.changed') <= 1
    FROM events_of(m.did)) END;
