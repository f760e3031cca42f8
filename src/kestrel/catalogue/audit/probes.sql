-- name: add
INSERT INTO probes AS p (file, store, reason, dump) SELECT *, $3::text, $4::bigint FROM unnest($1::bigint[], $2::int[])
ON CONFLICT (store, file) DO UPDATE SET reason = excluded.reason, dump = excluded.dump, asked = p.asked + 1;

-- name: repeat
-- The table is mostly empty when these are planned. The arrays keep that plan from reading all of it in a burst.
UPDATE probes p SET asked = asked + $4::bool::int FROM unnest($1::bigint[], $2::int[]) old (file, store)
WHERE (p.store, p.file) = (old.store, old.file) AND p.store = ANY($2) AND p.file = ANY($1)
    AND coalesce(reason = ANY($3::text[]), true)
RETURNING p.file, p.store;

-- name: found_again
UPDATE probes SET asked = asked + 1, reason = $4, dump = $5
WHERE store = $1 AND file = ANY($2::bigint[]) AND reason = 'dump ' || dump || ' ' || $3::text
RETURNING file;

-- name: note_failures
INSERT INTO probes AS p (file, store, reason, failed_at)
SELECT *, 'it was scrubbed', catalogue_now() FROM unnest($1::bigint[], $2::int[])
ON CONFLICT (store, file) DO UPDATE SET failed_at = catalogue_now(),
    failing_for = p.failing_for + least(greatest(catalogue_now() - p.failed_at, '0'), $3::interval)
RETURNING file, store, failing_for;

-- name: note_waits
UPDATE probes p SET failed_at = catalogue_now() FROM unnest($1::bigint[], $2::int[]) old (file, store)
WHERE (p.store, p.file) = (old.store, old.file) AND p.store = ANY($2) AND p.file = ANY($1) AND failed_at IS NOT NULL;

-- name: times_asked
SELECT coalesce((SELECT asked FROM probes p WHERE (p.store, p.file) = (each.store, each.file)), 0)
FROM unnest($1::bigint[], $2::int[]) each (file, store);

-- name: unanswered
SELECT p.file, p.store FROM unnest($1::bigint[], $2::int[]) each (file, store),
    LATERAL (SELECT file, store FROM probes WHERE (store, file) = (each.store, each.file) LIMIT 1) p;

-- name: last_reported
SELECT file, store, last_at FROM suspicions WHERE file = ANY($1::bigint[]);

-- name: dismiss
DELETE FROM probes p USING unnest($1::bigint[], $2::int[], $3::int[]) old (file, store, asked)
WHERE (p.store, p.file, p.asked) = (old.store, old.file, old.asked) AND p.store = ANY($2) AND p.file = ANY($1)
RETURNING p.file, p.store, p.asked, p.dump;

-- name: listed_between
-- Transactions are numbered nearly in the order of their times, so only the history since then is read.
SELECT DISTINCT did FROM events
WHERE tx >= coalesce((SELECT tx FROM event_batches WHERE at < $2::timestamptz - '1h'::interval ORDER BY tx DESC LIMIT 1), '0')
    AND at BETWEEN $2 AND $3 AND store = $1 AND kind IN ('replica.uploaded', 'replica.copied');

-- name: view
SELECT pg_current_snapshot()::text;

-- name: latest_listed
SELECT store, did, at FROM (
    SELECT store, did, at, row_number() OVER (PARTITION BY store ORDER BY tx DESC) AS place FROM events
    WHERE tx >= (SELECT tx FROM (SELECT tx FROM event_batches WHERE tx >= pg_snapshot_xmin($3::text::pg_snapshot)
                                 ORDER BY tx DESC LIMIT 5000) latest ORDER BY tx LIMIT 1)
        AND NOT pg_visible_in_snapshot(tx, $3::text::pg_snapshot)
        AND store = ANY($1::int[]) AND kind IN ('replica.uploaded', 'replica.copied')) listed
WHERE place <= $2 ORDER BY at;
