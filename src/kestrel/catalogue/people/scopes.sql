-- name: all
SELECT s.name, a.name FROM scopes s JOIN accounts a ON a.id = s.account ORDER BY s.name;

-- name: of_account
SELECT name FROM scopes WHERE account = $1 ORDER BY name;

-- name: add
INSERT INTO scopes VALUES ($1, $2) ON CONFLICT DO NOTHING RETURNING true;

-- name: assign
INSERT INTO scopes AS s SELECT * FROM unnest($1::text[], $2::int[])
ON CONFLICT (name) DO UPDATE SET account = excluded.account WHERE s.account <> excluded.account
RETURNING name;
