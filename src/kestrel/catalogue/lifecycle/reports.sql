-- name: suspect
INSERT INTO suspicions AS s (file, store) SELECT DISTINCT * FROM unnest($1::bigint[], $2::int[]) ORDER BY 1, 2
ON CONFLICT (file, store) DO UPDATE SET reports = s.reports + 1, last_at = catalogue_now() RETURNING file, store, reports;

-- name: hold_allowances
INSERT INTO reporters AS r (account) SELECT unnest($1::int[]) ORDER BY 1
ON CONFLICT (account) DO UPDATE SET account = r.account RETURNING account, urgent_at, reading_at;

-- name: save_allowances
UPDATE reporters r SET urgent_at = new.urgent_at, reading_at = new.reading_at
FROM unnest($1::int[], $2::timestamptz[], $3::timestamptz[]) new (account, urgent_at, reading_at)
WHERE r.account = new.account;

-- name: forget_suspicions
DELETE FROM suspicions WHERE (file, store) IN (
    SELECT file, store FROM suspicions WHERE last_at < catalogue_now() - $1::interval ORDER BY last_at LIMIT $2
    FOR UPDATE SKIP LOCKED);

-- name: suspicions
SELECT d.scope, d.name, s.store, s.reports, s.first_at, s.last_at FROM suspicions s CROSS JOIN live_did(s.file) d
WHERE s.last_at >= $1 AND s.reports >= $2 AND s.store = ANY($3::int[]) ORDER BY s.last_at DESC LIMIT $4;

-- name: hide
INSERT INTO outages SELECT DISTINCT *, $3::timestamptz FROM unnest($1::bigint[], $2::bigint[]) ORDER BY 1, 2
ON CONFLICT (file, incarnation) DO UPDATE SET until = excluded.until;

-- name: forget_outages
DELETE FROM outages WHERE until < catalogue_now();
