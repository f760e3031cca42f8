-- Each cell goes by its own clock at first. What cell 0 finds is a change to the grid, and so reaches the others.
SELECT set_config('kestrel.following', 'on', true) FROM this_cell WHERE id <> 0;

UPDATE subscriptions SET expired = CASE WHEN expires_at <= catalogue_now() THEN true END,
    expires_at = expires_at - CASE WHEN expires_at <= catalogue_now() THEN interval '1 microsecond' ELSE '0' END,
    readings = (
        SELECT coalesce(jsonb_agg(one - 'worded_at' || jsonb_build_object('as_of', updated_at, 'drained', ARRAY(
            SELECT id FROM (SELECT id, heirs_at FROM stores UNION ALL SELECT id, heirs_at FROM former_stores) ever
            WHERE heirs_at < coalesce((one ->> 'worded_at')::timestamptz, created_at) ORDER BY id)) ORDER BY n), '[]')
        FROM jsonb_array_elements(readings) WITH ORDINALITY each (one, n));

-- In a part, a rule could seem newer than the heirs to which it had gone.
UPDATE rules r SET created_at = least(created_at, named), worded_at = CASE WHEN worded_at IS NOT NULL THEN named END
FROM (
    SELECT rule, min(heirs_at) AS named FROM moves
    JOIN (SELECT id, heirs_at FROM stores UNION ALL SELECT id, heirs_at FROM former_stores) ever ON ever.id = source
    WHERE reason = 'drain' AND "to" <> '{}' GROUP BY rule) gone
WHERE r.id = gone.rule AND r.id >> 48 <> (SELECT id FROM this_cell) AND coalesce(worded_at, created_at) > named;

SELECT set_config('kestrel.following', '', true);
