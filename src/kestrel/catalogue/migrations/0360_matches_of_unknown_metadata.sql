-- Earlier releases did not note the values for which a waiting match was taken. In `taken_as`, null stands for unknown.
UPDATE matches m SET taken_as = ARRAY[(
    SELECT coalesce(jsonb_object_agg(key, 'null'::jsonb), '{}') FROM subscriptions s, jsonb_object_keys(s.filter) key
    WHERE s.id = m.subscription AND key NOT IN ('pattern', 'excluded_pattern', 'scope', 'account', 'did_type'))]
WHERE due IS NOT NULL AND taken_as = '{}';
