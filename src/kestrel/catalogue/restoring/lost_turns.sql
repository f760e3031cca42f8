-- name: rules
-- Those that a carousel has made, and whose home is this cell.
SELECT r.id, r.uuid, r.did, r.account, r.locked, right(r.comment, 32) AS carousel, d.scope || ':' || d.name AS name,
    (SELECT name FROM accounts WHERE id = r.account) AS payer
FROM rules r CROSS JOIN live_did(r.did) d
WHERE r.activity = $1 AND NOT r.ended AND r.comment ~ ('^' || $2::text || '[0-9a-f]{32}$')
    AND r.did >> 48 = (SELECT id FROM this_cell);

-- name: turn
SELECT d.carousel, d.position, d.state, d.rule, c.account FROM carousels c JOIN carousel_datasets d ON d.carousel = c.id
WHERE c.uuid = $1 AND d.dataset = $2 AND (d.scope, d.name) = ($3, $4);

-- name: give_back
UPDATE carousel_datasets SET state = 'recalling', rule = $3, occupies = bytes, began_at = catalogue_now()
WHERE (carousel, position) = ($1, $2);

-- name: in_turn
SELECT carousel, position, dataset, rule FROM carousels c JOIN carousel_datasets d ON d.carousel = c.id
WHERE c.ended_at IS NULL AND d.state IN ('recalling', 'ready');

-- name: is_known
SELECT EXISTS (SELECT FROM rules WHERE uuid = $1) OR EXISTS (SELECT FROM stated_rules WHERE uuid = $1);

-- name: wait_again
UPDATE carousel_datasets SET state = 'waiting', rule = NULL, occupies = 0, began_at = NULL, ready_at = NULL, note = NULL
WHERE (carousel, position) IN (SELECT * FROM unnest($1::bigint[], $2::int[]));
