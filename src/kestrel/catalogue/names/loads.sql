-- name: size
SELECT (SELECT last_value - (NOT is_called)::int FROM dids_id_seq), greatest(reltuples, 0)::bigint + packed_estimate()
FROM pg_class WHERE oid = 'file_states'::regclass;

-- name: grown
SELECT (SELECT scope || ':' || name FROM did(dataset)), count(*),
    (SELECT coalesce(sum(files), 0)::bigint FROM counters WHERE (kind, subject, part) = ('content', dataset, 0))
FROM states_between($1::bigint + 1, $2), datasets_in(datasets) GROUP BY dataset;

-- name: post
INSERT INTO cell_loads SELECT $1, catalogue_now(), $2 FROM set_config('synchronous_commit', 'off', true)
ON CONFLICT (cell) DO UPDATE SET seen_at = excluded.seen_at, load = excluded.load;

-- name: listed
-- A disk is as `model.measures.Disk`.
SELECT cell, load::text, seen_at < catalogue_now() - make_interval(secs => $1), room,
    (SELECT coalesce(sum(claims), 0) FROM workers w WHERE w.seen_at > (SELECT catalogue_now() - make_interval(secs => $1)))
FROM cell_loads LEFT JOIN (
    SELECT (disk ->> 4)::int AS cell, min((disk ->> 1)::bigint - (disk ->> 2)::bigint) AS room
    FROM machines, jsonb_array_elements(disks) disk WHERE seen_at > catalogue_now() - interval '1h' GROUP BY 1
) disks USING (cell);
