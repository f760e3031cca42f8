-- name: awaited
SELECT (SELECT count(*) FROM rules WHERE expires_at <= now() AND NOT locked AND NOT ended),
    (SELECT count(*) FROM erasures WHERE stage <> 'waiting'
        AND due <= CASE stage WHEN 'window' THEN (SELECT watched_now()) ELSE now() END),
    coalesce(sum(cardinality(files)), 0)::bigint, coalesce(sum(bytes), 0)::bigint
FROM tasks WHERE job = 'reap' AND due < now() + '1 minute';

-- name: dark_files
SELECT count(*) FROM dark_files WHERE state IN ('confirmed', 'condemned', 'deleting');
