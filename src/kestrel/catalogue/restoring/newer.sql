-- name: names
-- With what `kestrel recover` does not bring back.
SELECT d.id, d.kind::text, d.scope, d.name, a.name, d.bytes,
    ARRAY(SELECT ARRAY['metadata', key || ' = ' || value::text] FROM metadata_of(d.id)
          UNION ALL SELECT ARRAY['closing', ''] FROM collections WHERE id = d.id AND NOT open
          UNION ALL SELECT ARRAY['attachment', m.scope || ':' || m.name] FROM links CROSS JOIN live_did(child) m WHERE parent = d.id)
FROM page_of_births($1, $2, $3) page CROSS JOIN did(page.id) d JOIN accounts a ON a.id = d.owner ORDER BY d.id;

-- name: orders
-- Giving one another date leaves `asked_at`. So all count that this catalogue did not begin with.
SELECT e.did, e.serial, d.scope, d.name, a.name, e.cause, CASE WHEN NOT begun AND due > catalogue_now() THEN due END
FROM all_orders e CROSS JOIN live_did(e.did) d JOIN accounts a ON a.id = e.account
WHERE (e.did, e.serial) > ($1, $2) AND e.did >= $1 AND e.did >> 48 = (SELECT id FROM this_cell)
    AND (e.asked_at > $3 OR e.serial >= (SELECT coalesce(max(first_serial), 0) FROM restores))
ORDER BY 1, 2 LIMIT $4;

-- name: same_orders
SELECT d.scope, d.name, e.cause, CASE WHEN NOT begun AND due > catalogue_now() THEN due END
FROM unnest($1::text[], $2::text[]) w (scope, name) CROSS JOIN live_named(w.scope, w.name) d,
    LATERAL (SELECT * FROM all_orders WHERE did = d.id OFFSET 0) e;

-- name: rules
SELECT r.*, d.scope || ':' || d.name AS target, a.name AS owner
FROM rules r CROSS JOIN did(r.did) d JOIN accounts a ON a.id = r.account
WHERE r.id > $1 AND r.updated_at > $2 AND NOT r.ended AND r.did >> 48 = (SELECT id FROM this_cell) ORDER BY r.id LIMIT $3;

-- name: same_rules
SELECT *, (SELECT name FROM accounts WHERE id = account) AS owner FROM rules WHERE uuid = ANY($1::uuid[]) AND NOT ended;

-- name: people
SELECT 'account', name, name FROM accounts WHERE status <> 'deleted'
UNION ALL SELECT 'member', i.name, a.name
    FROM memberships m JOIN identities i ON i.id = m.identity JOIN accounts a ON a.id = m.account
    WHERE NOT m.by_group OR a.kind = 'user'  -- No group joins someone to a user account that another cell has kept.
UNION ALL SELECT 'retirement', l.name, a.name FROM handovers JOIN accounts l ON l.id = leaver JOIN accounts a ON a.id = heir
UNION ALL SELECT 'scope', s.name, a.name FROM scopes s JOIN accounts a ON a.id = s.account
UNION ALL SELECT 'subscription', s.name, a.name FROM subscriptions s JOIN accounts a ON a.id = s.account WHERE s.active
UNION ALL SELECT 'right to register', r.scope || ' at ' || s.name, a.name
    FROM registrars r JOIN accounts a ON a.id = r.account JOIN stores s ON s.id = r.store
UNION ALL SELECT 'webhook', id || ' to ' || split_part(url, '/', 3), '' FROM webhooks
UNION ALL SELECT 'store', name, '' FROM stores;

-- name: replicas
-- This catalogue's clock has stopped, and an upload's URL expires by the time of day.
SELECT r.file, r.incarnation, r.path, s.name AS store, f.scope, f.name, f.bytes, f.adler32, f.md5, f.guid, a.name AS owner,
    r.state::text, r.state = 'uploading' AND r.keep_until + (SELECT reading - moment FROM clock) > wall_now() AS writable,
    r.keep_until IS NULL AND NOT EXISTS (SELECT FROM locks_of(r.file) l WHERE (l.store = r.store OR l.store < 0) OFFSET 0) AS unpaid
FROM page_of_arrivals($1, $3, $4::bigint + 1) page CROSS JOIN replicas_of(page.file) r CROSS JOIN did(r.file) f
    JOIN stores s ON s.id = r.store JOIN accounts a ON a.id = f.owner
WHERE r.file >= $1 AND (r.file, r.incarnation) > ($1, $2)
    AND (r.state = 'available' AND r.verified_at > $3 OR r.state IN ('archiving', 'uploading'))
ORDER BY r.file, r.incarnation LIMIT $4;

-- name: memberships
SELECT c.dataset, c.file, d.scope, d.name, a.name, f.scope, f.name
FROM page_of_contents($1, $2, $3, $4) c CROSS JOIN did(c.dataset) d CROSS JOIN did(c.file) f JOIN accounts a ON a.id = d.owner
ORDER BY c.dataset, c.file;

-- name: members_among
SELECT file FROM datasets_of_all($2::bigint[]) WHERE dataset = $1
UNION ALL SELECT child FROM links WHERE parent = $1 AND child = ANY($2::bigint[]);

-- name: erased
SELECT d.scope, d.name FROM unnest($1::text[], $2::text[]) wanted (scope, name), did_named(wanted.scope, wanted.name) d
WHERE state = 'erased';

-- name: accounts
-- One that was removed still owns its data.
SELECT name, id FROM accounts;
