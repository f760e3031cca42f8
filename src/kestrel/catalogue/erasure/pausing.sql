-- name: awaited
SELECT (SELECT count(*) FROM rules WHERE expires_at <= catalogue_now() AND NOT locked AND NOT ended AND id >> 48 = $1::int),
    (SELECT count(*) FROM erasures WHERE stage <> 'waiting'
        AND due <= catalogue_now() AND did >> 48 = $1::int),
    coalesce(sum(cardinality(files)), 0)::bigint, coalesce(sum(bytes), 0)::bigint
FROM tasks WHERE job = 'reap' AND due < catalogue_now() + '1 minute';

-- name: dark_files
SELECT count(*) FROM dark_files WHERE state IN ('confirmed', 'condemned', 'deleting');
