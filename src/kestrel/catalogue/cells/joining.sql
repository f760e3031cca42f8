-- name: listed
SELECT * FROM cells ORDER BY id;

-- name: add
INSERT INTO cells VALUES ($1, $2, $3, $4, $5, $6) ON CONFLICT DO NOTHING;

-- name: migrations
SELECT name FROM migrations ORDER BY name;

-- name: which
SELECT id FROM this_cell;

-- name: is_used
SELECT has_dids() OR EXISTS (SELECT FROM accounts) OR EXISTS (SELECT FROM stores) OR EXISTS (SELECT FROM cells);

-- name: become
UPDATE this_cell SET id = $1;

-- name: set_ranges
SELECT setval(pg_get_serial_sequence(name, 'id'), $1) FROM unnest('{dids, rules}'::text[]) name;

-- name: leave_grid_ids
-- A write that is not for this cell must meet its guard, and not pass for a duplicate.
SELECT setval(pg_get_serial_sequence(name, 'id'), 1 << 30) FROM unnest('{accounts, stores, subscriptions}'::text[]) name;

-- name: add_rights
INSERT INTO rights_given (account, kind, serial) SELECT * FROM unnest($1::int[], $2::text[], $3::bigint[]);
