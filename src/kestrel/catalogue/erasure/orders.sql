-- name: orders
-- A right that was given, or given back, after the order does not count.
SELECT e.did, e.cause, e.account, e.serial,
    g.id, g.name, g.admin AND 'admin' <> ALL(since), g.status = 'active' AND 'active' <> ALL(since)
FROM erasures e JOIN accounts g ON g.id = e.giver,
    LATERAL (SELECT ARRAY(SELECT kind FROM rights_given WHERE account = e.giver AND serial > e.serial) AS since) later
WHERE e.did = ANY($1::bigint[]);

-- name: begun_above
-- The erasures of each file and of the collections above it, unless their time has not come.
SELECT asked.file, e.did, e.stage::text, e.due, e.ended
FROM unnest($1::bigint[]) asked (file),
    LATERAL (SELECT DISTINCT ancestor FROM above(asked.file || ARRAY(SELECT dataset FROM contents c WHERE c.file = asked.file))) up,
    LATERAL (SELECT * FROM erasures WHERE did = up.ancestor OFFSET 0) e
WHERE e.stage <> 'scheduled' OR e.due <= now();
