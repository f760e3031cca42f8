-- name: this_start
SELECT id, awaited FROM this_start;

-- name: note
INSERT INTO starts AS s SELECT id, id, $1 FROM this_start
ON CONFLICT (id) DO UPDATE SET awaited = $1 WHERE s.awaited IS NOT NULL;

-- name: enter
INSERT INTO vouchers VALUES ($1, $2) ON CONFLICT (cell) DO UPDATE SET start = $2;

-- name: forget
WITH gone AS (DELETE FROM vouchers), paths AS (DELETE FROM newest_paths) DELETE FROM starts;

-- name: note_standby
-- The row reaches that server only after all that the primary has now.
INSERT INTO starts SELECT $1, origin FROM this_start WHERE awaited IS NULL ON CONFLICT DO NOTHING;
