-- Values that differ only in case or spaces are now one place, so a rule that has taken both is placed again.
-- lower() may not know the letters beyond ASCII. A sweep too many changes nothing.
WITH spelt AS (
    SELECT id, key, value, lower(regexp_replace(value, '\s', '', 'g')) AS folded
    FROM stores, jsonb_each_text(jsonb_build_object('site', name) || attributes))
INSERT INTO drifts (store, tape, attributes)
SELECT id, tape, attributes FROM stores WHERE id IN (
    SELECT id FROM spelt WHERE value ~ '[^ -~]'
        OR (key, folded) IN (SELECT key, folded FROM spelt GROUP BY key, folded HAVING count(DISTINCT value) > 1));
