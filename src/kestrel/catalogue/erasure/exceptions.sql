-- name: ask
-- It takes the place of the account's earlier one for that dataset, if that still waits.
INSERT INTO lifetime_exceptions (id, did, account, pattern, reason, until) SELECT $1, unnest($2::bigint[]), $3, $4, $5, $6
ON CONFLICT (did, account) WHERE state = 'WAITING' DO UPDATE
SET (id, pattern, reason, created_at, until) = (excluded.id, excluded.pattern, excluded.reason, excluded.created_at, excluded.until);

-- name: states
SELECT DISTINCT state FROM lifetime_exceptions WHERE id = $1;

-- name: datasets
SELECT did FROM lifetime_exceptions WHERE id = $1;

-- name: waiting
SELECT did FROM lifetime_exceptions WHERE id = $1 AND state = 'WAITING' AND did > $2 ORDER BY did LIMIT $3;

-- name: decide
UPDATE lifetime_exceptions SET state = $2 WHERE id = $1 AND state = 'WAITING' AND did = ANY($3::bigint[]) RETURNING did, until;

-- name: page
SELECT e.id, e.did, d.scope, d.name, a.name, pattern, reason, e.state, e.created_at, until
FROM (SELECT * FROM lifetime_exceptions WHERE (id, did) > ($1, $2) AND id <= $3 ORDER BY id, did LIMIT $4) e
CROSS JOIN did(e.did) d JOIN accounts a ON a.id = e.account ORDER BY e.id, e.did;

-- name: names
SELECT scope, name FROM live_dids($1::bigint[]);
