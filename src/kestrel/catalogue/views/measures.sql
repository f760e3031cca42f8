-- name: stored
SELECT subject, part, files, bytes FROM totals WHERE kind = 'stored';

-- name: lost
SELECT coalesce(sum(files), 0)::float8 FROM counters WHERE kind = 'lost';

-- name: held
SELECT coalesce(sum(files), 0)::float8, coalesce(sum(bytes), 0)::float8 FROM counters WHERE kind = 'charged' AND part = 1;

-- name: copies
-- The last whole minute of ten-second buckets.
SELECT destination, sum(files)::float8 / 60, sum(bytes)::float8 / 60, sum(failed)::float8 / 60 FROM link_totals
WHERE bucket >= date_bin('10s', now(), 'epoch') - interval '1 minute' AND bucket < date_bin('10s', now(), 'epoch')
GROUP BY destination;

-- name: audit
SELECT s.id, (SELECT count(*) FROM dark_files WHERE store = s.id AND state = 'held'),
    (SELECT extract(epoch FROM judged_at)::float8 FROM dumps WHERE store = s.id AND state::text = 'judged'
     ORDER BY id DESC LIMIT 1)
FROM stores s;

-- name: server
SELECT (SELECT count(*) FROM pg_stat_replication), pg_database_size(current_database()),
    (SELECT coalesce(extract(epoch FROM now() - min(xact_start)), 0)::float8 FROM pg_stat_activity
     WHERE backend_xid IS NOT NULL OR backend_xmin IS NOT NULL),
    (SELECT max(age(datfrozenxid)) FROM pg_database);
