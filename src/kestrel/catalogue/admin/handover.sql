-- name: people
SELECT i.name FROM memberships m JOIN identities i ON i.id = m.identity JOIN accounts own ON own.id = m.account
WHERE m.account = $1 AND own.kind = 'user' AND is_shut_out(i.id, $1) ORDER BY 1;

-- name: note_leavers
INSERT INTO leavers SELECT unnest($2::text[]), $1 ON CONFLICT DO NOTHING;

-- name: retired_among
SELECT l.name FROM leavers l JOIN accounts a ON a.id = l.account
WHERE l.name = ANY($1::text[]) AND a.status <> 'active' ORDER BY 1;

-- name: limits_to_give
SELECT expression, bytes FROM limits WHERE account = $1 AND ($2 = ANY(heirs)) IS NOT TRUE;

-- name: note_limits_given
UPDATE limits SET heirs = heirs || $2::int WHERE account = $1 AND ($2 = ANY(heirs)) IS NOT TRUE;

-- name: subscriptions
UPDATE subscriptions s SET account = $2,
    name = CASE WHEN EXISTS (SELECT FROM subscriptions WHERE account = $2 AND name = s.name)
                THEN s.name || '-' || s.id ELSE s.name END
WHERE account = $1 RETURNING name;

-- name: note_gain
INSERT INTO rights_given (account, kind) VALUES ($1, $2)
ON CONFLICT (account, kind) DO UPDATE SET serial = excluded.serial RETURNING serial;

-- name: own_collections
SELECT id FROM collection_dids WHERE kind <> 'file' AND owner = $1 AND owner > 0 AND id >> 48 = (SELECT id FROM this_cell) LIMIT $2;

-- name: collections
WITH given AS (UPDATE collection_dids SET owner = $2, inherited = (SELECT coalesce($4::bigint, next_serial()))
    WHERE kind <> 'file' AND owner = $1 AND owner > 0 AND ($3::bigint[] IS NULL OR id = ANY($3)) RETURNING 1),
gained AS (
    INSERT INTO rights_given (account, kind) SELECT $2, 'collections' WHERE EXISTS (TABLE given)
    ON CONFLICT (account, kind) DO UPDATE SET serial = excluded.serial)
SELECT count(*) FROM given;

-- name: doubt_keepers
INSERT INTO keeper_doubts (file) SELECT id FROM kept_dids WHERE keeper = $1;

-- name: arriving
-- Files that are being uploaded or are on their way to tape have no index by owner, but each is queued.
SELECT queued.id FROM (
    SELECT unnest(files) FROM tasks WHERE job IN ('upload', 'archive') AND holder IS NULL
    UNION SELECT unnest(files) FROM tasks WHERE job IN ('upload', 'archive') AND holder IS NOT NULL) queued (id),
    LATERAL (SELECT owner, state FROM did(queued.id) OFFSET 0) f
WHERE owner = $1 AND state = 'provisional';

-- name: set_owner
WITH gained AS (
    INSERT INTO rights_given (account, kind) VALUES ($2, 'files')
    ON CONFLICT (account, kind) DO UPDATE SET serial = excluded.serial RETURNING serial)
SELECT give_files($1, $2, coalesce($3::bigint, serial)) FROM gained;

-- name: rules
SELECT id, uuid FROM rules WHERE (account, id) > ($1, $2) AND account <= $1 AND ended IS NOT TRUE
ORDER BY account, id LIMIT $3;

-- name: inventory
-- What this cell has only a copy of is left out.
SELECT (SELECT count(*) FROM rules WHERE account = $1 AND NOT ended AND id >> 48 = here.id)
        + (SELECT count(*) FROM rule_requests r WHERE account = $1 AND EXISTS (SELECT FROM live_did(r.did))),
    (SELECT count(*) FROM collection_dids WHERE kind <> 'file' AND owner = $1 AND owner > 0 AND id >> 48 = here.id),
    (SELECT count(*) FROM owned_files($1)),
    (SELECT count(*) FROM subscriptions WHERE account = $1 AND here.id = 0),
    (SELECT count(*) FROM erasures WHERE account = $1 AND stage <> 'final' AND did >> 48 = here.id)
FROM this_cell here;

-- name: review_orders
SELECT review_orders($1);

-- name: begin
INSERT INTO handovers (id, leaver, heir) VALUES (next_serial(), $1, $2) RETURNING id;

-- name: note_done
UPDATE handovers SET done = true WHERE id = $1;

-- name: finish
UPDATE handovers SET finished = true WHERE id = $1;

-- name: take_reserved
DELETE FROM reservations WHERE rule = $1 AND account = $2 RETURNING store, bytes;

-- name: rule_requests
-- Returns each that the leaver had, and whether it has moved. One of which the heir has the like cannot.
WITH given AS (
    UPDATE rule_requests r SET account = $2 WHERE account = $1 AND EXISTS (SELECT FROM live_did(r.did)) AND NOT EXISTS (
        SELECT FROM rule_requests own WHERE (own.did, own.account, own.clauses) = (r.did, $2, r.clauses))
    RETURNING uuid)
SELECT uuid, uuid IN (TABLE given) FROM rule_requests r WHERE account = $1 AND EXISTS (SELECT FROM live_did(r.did));
