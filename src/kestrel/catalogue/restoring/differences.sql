-- Each kind has a page of its things, and a probe for those of them that the other catalogue has otherwise.
-- A page's first two columns are its key, and the rest are the probe's arguments.
-- One of sparse rows stays within the 4,096 ids that it starts in, or it might read all the rest in one statement.

-- name: settings
SELECT key, value FROM settings WHERE key <> ALL($1::text[]);

-- name: quotas
SELECT a.name, l.expression, coalesce(l.bytes || ' bytes', 'unlimited')
FROM limits l JOIN accounts a ON a.id = l.account WHERE a.status <> 'deleted';

-- name: terms
-- What an operator states of each thing. $1 has the columns of each table.
SELECT kind || ' change', name, owner, (more || coalesce((
    SELECT jsonb_object_agg(key, value) FROM jsonb_each(terms) WHERE $1::text::jsonb -> relation ? key), '{}'))::text
FROM (
    SELECT 'store', 'stores', name, '', to_jsonb(s), '{}'::jsonb FROM stores s
    UNION ALL SELECT 'heir', '', name, '', '{}', jsonb_build_object('heirs', heirs) FROM stores WHERE heirs IS NOT NULL
    UNION ALL SELECT 'drain', 'drains', s.name, '', to_jsonb(d), '{}' FROM drains d JOIN stores s ON s.id = d.store
    UNION ALL SELECT 'subscription', 'subscriptions', s.name, a.name, to_jsonb(s), '{}'
        FROM subscriptions s JOIN accounts a ON a.id = s.account
    UNION ALL SELECT 'account', 'accounts', name, name, to_jsonb(a), jsonb_build_object('labels', (
        SELECT jsonb_object_agg(key, value) FROM account_labels WHERE account = a.id AND key NOT IN ('oidc.quotas', 'oidc.offers'))) FROM accounts a
    UNION ALL SELECT 'scope', 'scopes', s.name, '', '{}', jsonb_build_object('owner', a.name)
        FROM scopes s JOIN accounts a ON a.id = s.account
    UNION ALL SELECT 'grant', 'registrars', r.scope || ' at ' || s.name, a.name, to_jsonb(r), '{}'
        FROM registrars r JOIN accounts a ON a.id = r.account JOIN stores s ON s.id = r.store
    UNION ALL SELECT 'webhook', 'webhooks', id, '', to_jsonb(w), '{}' FROM webhooks w
) stated (kind, relation, name, owner, terms, more);

-- name: erased
SELECT d.id, 0, scope, name FROM (
    SELECT id FROM erased_between($1::bigint, $1 | 4095) WHERE (id, 0) > ($1, $2) AND id >> 48 = (SELECT id FROM this_cell)
    ORDER BY id LIMIT $3) page, did(page.id) d
ORDER BY 1;

-- name: other_alive
-- Unless its own order or its dataset's is to erase it again.
SELECT d.scope || ':' || d.name, (SELECT name FROM accounts WHERE id = d.owner), 'carried out', false
FROM unnest($1::text[], $2::text[]) w (scope, name) CROSS JOIN live_named(w.scope, w.name) d
WHERE NOT EXISTS (SELECT FROM erasures WHERE did = ANY(d.id || ARRAY(SELECT dataset FROM datasets_of(d.id))));

-- name: written_off
SELECT d.id, 0, d.scope, d.name FROM write_offs w CROSS JOIN did(w.file) d WHERE (w.file, 0) > ($1, $2) ORDER BY w.file LIMIT $3;

-- name: other_not_written_off
SELECT d.scope || ':' || d.name, (SELECT name FROM accounts WHERE id = d.owner), '', false
FROM unnest($1::text[], $2::text[]) w (scope, name) CROSS JOIN live_named(w.scope, w.name) d
WHERE NOT EXISTS (SELECT FROM write_offs WHERE file = d.id);

-- name: spread
-- This cell's collections that have a part in one of the cells $4.
SELECT DISTINCT p.collection, 0, d.scope || ':' || d.name, a.name
FROM parts p CROSS JOIN live_did(p.collection) d JOIN accounts a ON a.id = d.owner
WHERE (p.collection, 0) > ($1, $2) AND p.cell = ANY($4::int[]) AND p.collection >> 48 = (SELECT id FROM this_cell) ORDER BY 1 LIMIT $3;

-- name: closed
SELECT d.id, 0, d.scope, d.name FROM collections c, live_did(c.id) d
WHERE (c.id, 0) > ($1, $2) AND c.id <= $1 | 4095 AND NOT c.open ORDER BY c.id LIMIT $3;

-- name: other_open
SELECT d.scope || ':' || d.name, (SELECT name FROM accounts WHERE id = d.owner), '', false
FROM unnest($1::text[], $2::text[]) w (scope, name) CROSS JOIN live_named(w.scope, w.name) d JOIN collections c USING (id) WHERE c.open;

-- name: unarrived
SELECT id, 0, scope, name FROM provisional_dids WHERE (id, 0) > ($1, $2) AND id <= $1 | 4095
ORDER BY id LIMIT $3;

-- name: other_arrived
SELECT d.scope || ':' || d.name, (SELECT name FROM accounts WHERE id = d.owner), d.bytes || ' bytes', false
FROM unnest($1::text[], $2::text[]) w (scope, name) CROSS JOIN live_named(w.scope, w.name) d
WHERE d.state = 'registered' OR EXISTS (SELECT FROM replicas_of(d.id) r WHERE r.state = 'archiving');

-- name: older_rules
-- Those of the backup that will not end by themselves at once.
SELECT r.id, 0, r.uuid, d.scope || ':' || d.name, a.name FROM rules r CROSS JOIN did(r.did) d JOIN accounts a ON a.id = r.account
WHERE (r.id, 0) > ($1, $2) AND r.id <= $1 | 4095 AND NOT r.ended AND (r.expires_at IS NULL OR r.locked OR r.expires_at > catalogue_now())
    AND r.created_at < $4 AND r.did >> 48 = (SELECT id FROM this_cell)
ORDER BY r.id LIMIT $3;

-- name: other_without_rule
-- One that went on from an older backup may never have had it.
SELECT target, owner, replace(uuid::text, '-', ''), true FROM unnest($1::uuid[], $2::text[], $3::text[]) w (uuid, target, owner)
WHERE NOT EXISTS (SELECT FROM rules r WHERE r.uuid = w.uuid AND NOT r.ended)
    AND EXISTS (SELECT FROM stated_rules s WHERE s.uuid = w.uuid);

-- name: monotonic
SELECT d.id, 0, d.scope, d.name FROM collections c, live_did(c.id) d
WHERE (c.id, 0) > ($1, $2) AND c.monotonic ORDER BY c.id LIMIT $3;

-- name: make_monotonic
UPDATE collections c SET monotonic = true FROM unnest($1::text[], $2::text[]) w (scope, name) CROSS JOIN live_named(w.scope, w.name) d
WHERE c.id = d.id AND NOT c.monotonic AND c.id >> 48 = (SELECT id FROM this_cell) RETURNING c.id;

-- name: spared_from_campaigns
SELECT m.did, m.campaign, m.campaign, d.scope, d.name FROM campaign_members m, live_did(m.did) d
WHERE NOT EXISTS (SELECT FROM all_orders WHERE did = m.did AND person = 'campaign ' || m.campaign)
    AND (m.campaign, m.did) > ($2, $1) ORDER BY m.campaign, m.did LIMIT $3;

-- name: spare_from_campaigns
INSERT INTO campaign_members SELECT w.campaign, d.id
FROM unnest($1::text[], $2::text[], $3::text[]) w (campaign, scope, name) CROSS JOIN live_named(w.scope, w.name) d
WHERE d.id >> 48 = (SELECT id FROM this_cell) ON CONFLICT DO NOTHING RETURNING did;

-- name: approved_exceptions
SELECT e.id, e.did, e.id, d.scope, d.name, (SELECT name FROM accounts WHERE id = e.account), pattern, reason, e.created_at, until
FROM lifetime_exceptions e, live_did(e.did) d WHERE e.state = 'APPROVED' AND (e.id, e.did) > ($1, $2) ORDER BY e.id, e.did LIMIT $3;

-- name: approve_exceptions
-- That of an account which is newer than the backup becomes the owner's.
INSERT INTO lifetime_exceptions AS e (id, did, account, pattern, reason, state, created_at, until)
SELECT w.id, d.id, coalesce((SELECT id FROM accounts WHERE name = w.account), d.owner), pattern, reason, 'APPROVED',
    w.created_at, until
FROM unnest($1::uuid[], $2::text[], $3::text[], $4::text[], $5::text[], $6::text[], $7::timestamptz[], $8::timestamptz[])
    w (id, scope, name, account, pattern, reason, created_at, until) CROSS JOIN live_named(w.scope, w.name) d
WHERE d.id >> 48 = (SELECT id FROM this_cell)
ON CONFLICT (id, did) DO UPDATE SET state = 'APPROVED' WHERE e.state <> 'APPROVED' RETURNING did;

-- name: metadata
-- It has no key, but takes a first and a last id.
SELECT d.scope, d.name, m.key, m.value::text
FROM (SELECT * FROM metadata_between($1, $2) ORDER BY did, key OFFSET 0) m, live_did(m.did) d;

-- name: other_metadata
SELECT d.scope || ':' || d.name, (SELECT name FROM accounts WHERE id = d.owner), w.key || ' = ' || w.value, m.value IS NULL
FROM unnest($1::text[], $2::text[], $3::text[], $4::text[]) w (scope, name, key, value)
CROSS JOIN did_named(w.scope, w.name) d LEFT JOIN LATERAL metadata_at(d.id, w.key) m ON true
WHERE d.state <> 'abandoned' AND d.state <> 'erased' AND m.value IS DISTINCT FROM w.value::jsonb;

-- name: contents
SELECT c.dataset, c.file, p.scope, p.name, m.scope, m.name, false
FROM page_of_contents($1, $2, '-infinity', $3) c, did(c.dataset) p, did(c.file) m ORDER BY c.dataset, c.file;

-- name: links
SELECT l.parent, l.child, p.scope, p.name, m.scope, m.name, true
FROM links l CROSS JOIN live_did(l.parent) p CROSS JOIN live_did(l.child) m
WHERE (l.parent, l.child) > ($1, $2) AND l.child >> 48 = (SELECT id FROM this_cell) ORDER BY l.parent, l.child LIMIT $3;

-- name: unattached
-- A membership lies at its member's home, which may have no part of the collection. `kestrel recover` brings a newer
-- file back into its datasets, but no newer dataset into its containers.
SELECT w.scope, w.name, w.member_scope || ':' || w.member_name
FROM unnest($1::text[], $2::text[], $3::text[], $4::text[], $5::boolean[]) w (scope, name, member_scope, member_name, linked)
LEFT JOIN did_named(w.member_scope, w.member_name) m ON true
LEFT JOIN did_named(w.scope, w.name) p ON true
WHERE coalesce(m.state <> 'erased', linked)
    AND NOT EXISTS (SELECT FROM membership(m.id, p.id))
    AND NOT EXISTS (SELECT FROM links WHERE (parent, child) = (p.id, m.id));

-- name: account_names
SELECT id, name FROM accounts;

-- name: other_members
SELECT p.scope || ':' || p.name, (SELECT name FROM accounts WHERE id = p.owner), m.scope || ':' || m.name, true
FROM unnest($1::text[], $2::text[], $3::text[], $4::text[], $5::boolean[]) w (scope, name, member_scope, member_name, linked)
CROSS JOIN live_named(w.scope, w.name) p CROSS JOIN live_named(w.member_scope, w.member_name) m
WHERE NOT EXISTS (SELECT FROM membership(m.id, p.id))
    AND NOT EXISTS (SELECT FROM links WHERE (parent, child) = (p.id, m.id));

-- name: memberless
SELECT name FROM accounts WHERE status <> 'deleted' AND id NOT IN (SELECT account FROM memberships) ORDER BY name;

-- name: asked_for
SELECT 'rule request', d.scope || ':' || d.name, a.name, asked #>> '{terms,clauses}'
FROM rule_requests r CROSS JOIN live_did(r.did) d JOIN accounts a ON a.id = r.account
UNION ALL SELECT CASE WHEN undone THEN 'campaign undo' ELSE 'campaign' END, c.name, a.name, reason
FROM campaigns c JOIN accounts a ON a.id = c.account
UNION ALL SELECT 'spared from campaign', d.scope || ':' || d.name, a.name, m.campaign
FROM campaign_members m CROSS JOIN live_did(m.did) d JOIN accounts a ON a.id = d.owner
WHERE NOT EXISTS (SELECT FROM all_orders WHERE did = m.did AND person = 'campaign ' || m.campaign)
UNION ALL SELECT 'lifetime exception', d.scope || ':' || d.name, a.name, lower(e.state) || ', until ' || (until AT TIME ZONE 'UTC')::date
FROM lifetime_exceptions e CROSS JOIN live_did(e.did) d JOIN accounts a ON a.id = e.account;
