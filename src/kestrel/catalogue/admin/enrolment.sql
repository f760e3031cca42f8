-- name: memberships
SELECT a.name, a.kind, m.by_group FROM identities i JOIN memberships m ON m.identity = i.id JOIN accounts a ON a.id = m.account
WHERE i.name = $1 ORDER BY a.id;

-- name: has_left
SELECT EXISTS (SELECT FROM departures d JOIN accounts a ON a.id = d.account WHERE d.identity = $1 AND a.kind = 'user');

-- name: is_taken
SELECT EXISTS (SELECT FROM accounts WHERE name = $1) OR EXISTS (SELECT FROM identities WHERE name = $1)
    OR EXISTS (SELECT FROM scopes WHERE name = 'user.' || $1);
