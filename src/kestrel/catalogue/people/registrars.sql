-- name: all
SELECT r.scope, a.name, s.name FROM registrars r JOIN accounts a ON a.id = r.account JOIN stores s ON s.id = r.store
ORDER BY 1, 2, 3;

-- name: scopes
SELECT scope FROM registrars WHERE (account, store) = ($1, $2);

-- name: grant
INSERT INTO registrars VALUES ($1, $2, $3) ON CONFLICT DO NOTHING RETURNING true;

-- name: revoke
DELETE FROM registrars WHERE (account, store, scope) = ($1, $2, $3) RETURNING true;
