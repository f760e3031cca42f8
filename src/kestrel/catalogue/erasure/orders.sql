-- name: orders
-- Those of the erasures of the DIDs $1, of the rules $2, or queued on the DIDs $3.
-- A right that was given, or given back, later does not count.
SELECT e.key, cause_of(e.cause, e.person), e.account, e.serial, e.giver, coalesce(g.name, ''),
    g.admin IS TRUE AND 'admin' <> ALL(since), g.status IS NOT DISTINCT FROM 'active' AND 'active' <> ALL(since)
FROM (SELECT did AS key, cause, account, serial, giver, person FROM erasures WHERE did = ANY($1::bigint[])
      UNION ALL SELECT id, 'delete after', account, order_serial, order_giver, order_person FROM rules
      WHERE id = ANY($2::bigint[]) AND erases
      UNION ALL SELECT did, cause, account, serial, giver, person FROM queued_orders WHERE did = ANY($3::bigint[])) e
    LEFT JOIN accounts g ON g.id = e.giver,
    LATERAL (SELECT ARRAY(SELECT kind FROM rights_given WHERE account = e.giver AND serial > e.serial) AS since) later;

-- name: has_begun
SELECT stage <> 'scheduled' OR due <= catalogue_now() FROM erasures WHERE did = $1;

-- name: to_come
SELECT serial FROM all_orders WHERE did = $1 AND begun IS FALSE;

-- name: erasing_rules
SELECT id, did, uuid FROM rules WHERE did = ANY($1::bigint[]) AND NOT ended AND erases ORDER BY id;

-- name: begun_above
-- The erasures of each file and of the collections above it, unless their time has not come.
SELECT asked.file, e.did, e.stage::text, e.ended,
    e.due
FROM unnest($1::bigint[]) asked (file),
    LATERAL (SELECT DISTINCT ancestor FROM above(asked.file || ARRAY(SELECT dataset FROM datasets_of(asked.file)))) up,
    LATERAL (SELECT * FROM erasures WHERE did = up.ancestor OFFSET 0) e
WHERE e.stage <> 'scheduled' OR e.due <= catalogue_now();

-- name: any_with_sources
SELECT true FROM erasures WHERE ended @? '$[*].terms.source_expression ? (@ != null)' ORDER BY did LIMIT 1;
