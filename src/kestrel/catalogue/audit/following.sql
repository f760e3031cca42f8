-- name: older_writers
-- Other checks write nothing, and are known by their lock.
SELECT EXISTS (
    SELECT FROM pg_stat_activity WHERE datname = current_database() AND (usename = current_user OR usename ~ '^kestrel_[0-9]+$') AND xact_start < $1
        AND pid <> ALL(ARRAY(SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND classid = $2::int::oid AND objsubid = 2)))
    OR EXISTS (SELECT FROM pg_prepared_xacts WHERE database = current_database());  -- These do not say when they began.

-- name: begin
INSERT INTO settings VALUES ($1, 'true') ON CONFLICT (key) DO UPDATE SET value = 'true';

-- name: end
DELETE FROM settings WHERE key = $1;

-- name: forget
-- A check that begins meanwhile needs only rows that are newer than this transaction, and waits for it.
DELETE FROM changed_files WHERE tx = ANY(ARRAY(SELECT tx FROM changed_files ORDER BY tx LIMIT $1)) RETURNING true;

-- name: any
SELECT EXISTS (SELECT FROM changed_files);

-- name: view
SELECT pg_current_snapshot()::text, EXISTS (SELECT FROM settings WHERE key = $1 AND value = 'true');

-- name: since
SELECT ARRAY(
    SELECT DISTINCT unnest(files) FROM changed_files
    WHERE tx >= pg_snapshot_xmin($1::text::pg_snapshot) AND NOT pg_visible_in_snapshot(tx, $1::text::pg_snapshot) ORDER BY 1);
