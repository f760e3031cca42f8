-- name: note
INSERT INTO campaigns AS c (name, account, reason, undone) VALUES ($1, $2, $3, $4)
ON CONFLICT (name) DO UPDATE SET undone = c.undone OR $4 RETURNING undone;

-- name: named
SELECT account, reason, undone FROM campaigns WHERE name = $1;

-- name: standing
-- For each dataset: whether it is a member, whether it has an order, and until when an exception keeps it.
SELECT id, EXISTS (SELECT FROM campaign_members WHERE (campaign, did) = ($1, w.id)),
    EXISTS (SELECT FROM erasures WHERE did = w.id),
    (SELECT max(until) FROM lifetime_exceptions WHERE did = w.id AND state = 'APPROVED')
FROM unnest($2::bigint[]) w (id);

-- name: join
INSERT INTO campaign_members SELECT $1, unnest($2::bigint[]);

-- name: page
SELECT did FROM campaign_members WHERE campaign = $1 AND did > $2 ORDER BY did LIMIT $3;

-- name: orders
-- Those of campaigns that can still be called off.
SELECT did, serial, substr(person, 10), CASE WHEN NOT begun THEN due END FROM all_orders o
WHERE did = ANY($1::bigint[]) AND cause = 'lifetime' AND starts_with(person, 'campaign ')
    AND (SELECT stage <> 'final' FROM erasures WHERE did = o.did);

-- name: people
SELECT d.id, d.scope || ':' || d.name, (SELECT name FROM accounts WHERE id = d.owner), ARRAY(
        SELECT a.name FROM dataset_reads r, unnest(r.readers) WITH ORDINALITY reader (id, place) JOIN accounts a USING (id)
        WHERE r.dataset = d.id AND a.status = 'active' ORDER BY place),
    d.state::text = 'erased' OR (SELECT stage = 'final' FROM erasures WHERE did = d.id) IS TRUE,
    (SELECT a.name FROM scopes s JOIN accounts a ON a.id = s.account WHERE s.name = d.scope)
FROM dids_of($1::bigint[]) d ORDER BY d.id;

-- name: all
SELECT c.name, a.name, reason, started_at, undone, (SELECT count(*) FROM campaign_members WHERE campaign = c.name),
    (SELECT count(*) FROM campaign_members m, LATERAL (
        SELECT FROM all_orders o WHERE did = m.did AND person = 'campaign ' || c.name
            AND (SELECT stage <> 'final' FROM erasures WHERE did = o.did) LIMIT 1) o
     WHERE m.campaign = c.name)
FROM campaigns c JOIN accounts a ON a.id = c.account ORDER BY c.name;
