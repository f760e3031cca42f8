-- name: progress
-- Work for every rule is looked for upwards from the pending rows while those are few, and else once beneath each container.
-- What may hold copies up is looked for only if the rule lacks some.
WITH few AS MATERIALIZED (SELECT did FROM pending WHERE rule IS NULL ORDER BY did LIMIT $5::int + 1),
containers AS MATERIALIZED (
    SELECT DISTINCT did FROM rules r WHERE id = ANY($1::bigint[]) AND (SELECT true FROM links WHERE parent = r.did LIMIT 1)),
unsettled AS MATERIALIZED (
    SELECT ancestor AS did FROM above(ARRAY(SELECT DISTINCT did FROM few)) WHERE (SELECT count(*) FROM few) <= $5
    UNION ALL
    SELECT did FROM containers c WHERE (SELECT count(*) FROM few) > $5 AND EXISTS (
        SELECT FROM beneath(c.did) b, LATERAL (SELECT FROM pending WHERE did = b.did AND rule IS NULL LIMIT 1) p OFFSET 0)),
closed AS MATERIALIZED (SELECT did FROM containers WHERE $7 AND all_closed(did))
SELECT r.id, r.uuid, r.did, r.ended, r.announced, r.shortfall, r.grouping, r.moves, r.updated_at, r.completed, r.paused, r.activity,
    r.notify, r.tenths,
    failures.files AS failing, failures.error AS failure, counted.locks,
    CASE WHEN (SELECT EXISTS (SELECT FROM drifts)) THEN ARRAY(
        SELECT (store, tape, attributes::text, r.clauses::text, r.weight, r.stores) FROM drifts WHERE next_rule <= r.id) END AS drifts,
    hindered.files AS hindered, hindered.store AS hindered_at, hindered.sources AS hindered_from,
    buffered.files AS buffered, buffered.store AS buffered_at,
    CASE WHEN (SELECT true FROM set_aside WHERE step = $6 LIMIT 1) THEN (
        SELECT coalesce(error, '') FROM set_aside WHERE step = $6 AND item > ARRAY[r.id] AND item < ARRAY[r.id + 1] LIMIT 1) END AS unfollowed,
    own.walking, r.did IN (SELECT did FROM containers) AS of_container,
    CASE WHEN (SELECT open FROM collections WHERE id = r.did) THEN false
        WHEN r.did NOT IN (SELECT did FROM containers) THEN true
        WHEN counted.lacks THEN false  -- Not OK anyway.
        ELSE r.did IN (SELECT did FROM closed) END AS closed,
    own.walking OR CASE WHEN r.did IN (SELECT did FROM containers)
        THEN r.did IN (SELECT did FROM unsettled)
        ELSE EXISTS (SELECT FROM pending WHERE did = r.did AND rule IS NULL OFFSET 0) END AS pending
FROM rules r,
    LATERAL (SELECT coalesce(array_agg((part, files, bytes)), '{}') AS locks, bool_or(part > 0 AND files <> 0) AS lacks
             FROM (SELECT part, sum(files)::bigint AS files, sum(bytes)::bigint AS bytes FROM counters
                   WHERE kind = 'rule' AND subject = r.id GROUP BY part) each) counted,
    LATERAL (SELECT EXISTS (SELECT FROM pending WHERE rule = r.id) AS walking OFFSET 0) own,
    LATERAL (SELECT sum(cardinality(files)) AS files, min(error) AS error FROM tasks
             WHERE counted.lacks AND rule = r.id AND attempts > 0 AND attempts >= $2) failures,
    LATERAL (SELECT sum(cardinality(files)) FILTER (WHERE attempts < $2) AS files, min(sources) AS sources,
                 coalesce(min(store) FILTER (WHERE store = ANY($3)), min(store)) AS store
             FROM hindered_tasks(r.id, $3, $4) WHERE counted.lacks AND ($3::int[] <> '{}' OR $4::int[] <> '{}')) hindered,
    LATERAL (SELECT sum(files)::bigint AS files, min(store) AS store FROM buffered
             WHERE counted.lacks AND rule = r.id AND (store = ANY($3) OR failing_since IS NOT NULL)) buffered
WHERE r.id = ANY($1::bigint[]);

-- name: dids
SELECT id, did, moves IS NOT NULL FROM rules WHERE id = ANY($1::bigint[]) AND ended IS NOT TRUE;

-- name: oldest_stirred
SELECT id, CASE WHEN collection IS NULL THEN rules ELSE ARRAY(
    SELECT r.id FROM above(ARRAY[collection]) a,
        LATERAL (SELECT id FROM rules WHERE did = a.ancestor AND NOT ended OFFSET 0) r) END
FROM stirred ORDER BY id LIMIT $1;

-- name: pass_stirred
DELETE FROM stirred WHERE id = ANY($1::bigint[]);

-- name: announce
-- The stuck clock runs until the rule is OK, so that retries do not reset it. A shortfall that was not seen is newer.
UPDATE rules r SET announced = state, shortfall = CASE WHEN short THEN coalesce(shortfall, reason) ELSE nullif(shortfall, seen) END,
    stuck_since = CASE state WHEN 'OK' THEN NULL WHEN 'STUCK' THEN coalesce(stuck_since, catalogue_now()) ELSE stuck_since END,
    completed = completed OR completes
FROM unnest($1::bigint[], $2::text[], $3::boolean[], $4::text[], $5::text[], $6::boolean[])
    new (id, state, short, reason, seen, completes)
WHERE r.id = new.id AND r.ended IS NOT TRUE RETURNING completes, r.did, r.uuid, r.meta;

-- name: note_tenths
UPDATE rules r SET tenths = new.tenths FROM unnest($1::bigint[], $2::smallint[]) new (id, tenths) WHERE r.id = new.id;

-- name: refund
DELETE FROM reservations r WHERE rule = ANY($1::bigint[]) AND NOT EXISTS (SELECT FROM pending p WHERE p.rule = r.rule);

-- name: forget_runs
-- For files that go alone, the placements only say where quota is reserved.
DELETE FROM placements WHERE rule = ANY(ARRAY(
    SELECT id FROM rules r WHERE id = ANY($1::bigint[]) AND grouping = 'NONE'
        AND NOT EXISTS (SELECT FROM pending p WHERE p.rule = r.id)));

-- name: drop_ended
-- Returns the rules whose counters were not at zero after all.
WITH placed AS (DELETE FROM placements WHERE rule = ANY($1::bigint[])),
noted AS (DELETE FROM clashes WHERE rule = ANY($1::bigint[])),
dropped AS (DELETE FROM rules WHERE id = ANY($1::bigint[])),
counted AS (DELETE FROM counters WHERE kind = 'rule' AND subject = ANY($1::bigint[]) RETURNING subject, part, files)
SELECT subject FROM counted GROUP BY subject, part HAVING sum(files) <> 0;

-- name: pass_briefly
-- Whoever holds one of these gates may be waiting for those that we hold at the home.
SELECT pg_advisory_xact_lock_shared($1::int, (did & 2147483647)::int) FROM unnest($2::bigint[]) did
WHERE (SELECT set_config('lock_timeout', '200ms', true)) IS NOT NULL;
