-- name: memberships
SELECT a.name, a.kind, m.by_group FROM identities i JOIN memberships m ON m.identity = i.id JOIN accounts a ON a.id = m.account
WHERE i.name = $1 ORDER BY a.id;

-- name: removals
SELECT account, (SELECT kind FROM accounts WHERE name = account) FROM revocations WHERE identity = $1 AND account <> '' AND stands;

-- name: reserved
-- Of the accounts that a restore has dropped, the person's own and those that have one of their names.
SELECT name, identity FROM reserved_names r
WHERE (identity = $1 OR name = ANY($2::text[])) AND NOT EXISTS (SELECT FROM accounts WHERE name = r.name);

-- name: lookalike
-- An account that may be the person's. One that is plainly another subject's of their issuer is not.
-- A member who was entered by hand may be only a deputy.
SELECT a.name, a.status = 'active' FROM accounts a
WHERE (a.name = ANY($2::text[]) AND (a.kind = 'user' OR a.status <> 'active') OR a.kind = 'user' AND lower(a.email) = lower($3))
    AND NOT EXISTS (
        SELECT FROM own_accounts o JOIN identities i ON i.id = o.identity
        WHERE o.account = a.id AND issuer_of(i.name) = issuer_of($1) AND (o.claim = 2 OR o.claim = 1 AND a.status = 'active')
            AND NOT EXISTS (SELECT FROM own_accounts WHERE identity = i.id AND account <> a.id AND claim >= o.claim))
ORDER BY 2, 1 LIMIT 1;

-- name: is_taken
SELECT EXISTS (SELECT FROM accounts WHERE name = $1) OR EXISTS (SELECT FROM identities WHERE name = $1)
    OR EXISTS (SELECT FROM scopes WHERE name = 'user.' || $1);
