-- name: all
SELECT r.scope, a.name, s.name, r.under FROM registrars r JOIN accounts a ON a.id = r.account JOIN stores s ON s.id = r.store
ORDER BY 1, 2, 3;

-- name: scopes
SELECT scope, under FROM registrars WHERE (account, store) = ($1, $2);

-- name: grant
INSERT INTO registrars AS r VALUES ($1, $2, $3, $4) ON CONFLICT (account, store, scope)
DO UPDATE SET under = excluded.under WHERE r.under IS DISTINCT FROM excluded.under RETURNING true;

-- name: revoke
DELETE FROM registrars WHERE (account, store, scope) = ($1, $2, $3) RETURNING true;
