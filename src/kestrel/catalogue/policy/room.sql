-- name: claims
-- At the stores $1: queued copies, unless they fail for another's fault, and those of rules that have no locks yet.
-- Of the rules on one DID the largest counts. DIDs that are not in $2 are added up.
WITH by_rule AS (
    SELECT rule, store, sum(bytes) AS bytes FROM unnest($1::int[]) s (store), LATERAL (
        SELECT rule, bytes, attempts, blamed FROM tasks t WHERE job = 'copy' AND t.store = s.store LIMIT $3) queued
    WHERE attempts = 0 OR blamed = store GROUP BY 1, 2
    UNION ALL
    SELECT rule, store, least(v.bytes, coalesce(
        (SELECT sum(bytes) FROM counters WHERE kind = 'content' AND subject = r.did)
        - (SELECT coalesce(sum(bytes), 0) FROM counters WHERE kind = 'present' AND subject = r.did AND part = store), v.bytes))
    FROM reservations v, LATERAL (SELECT did, grouping FROM rules WHERE id = v.rule OFFSET 0) r
    WHERE store = ANY($1) AND grouping <> 'NONE'),
by_did AS (
    SELECT (SELECT did FROM rules WHERE id = rule) AS did, store, max(bytes) AS bytes
    FROM (SELECT rule, store, sum(bytes) AS bytes FROM by_rule GROUP BY 1, 2) summed GROUP BY 1, 2)
SELECT CASE WHEN did IN (SELECT unnest($2::bigint[])) THEN did END, store, sum(bytes)::bigint FROM by_did
WHERE did IS NOT NULL GROUP BY 1, 2;

-- name: awaited_elsewhere
SELECT store, awaited FROM stored_elsewhere WHERE store = ANY($1::int[]) AND awaited > 0;

-- name: evictable
-- Last copies are not.
SELECT s.store, coalesce((SELECT count(*) FROM replica_notes WHERE store = s.store AND cached_at > 'epoch') * (
    SELECT avg(CASE WHEN EXISTS (SELECT FROM state_of(sample.file) f, unpacked_replicas(f.replicas) r
        WHERE r.state = 'available' AND r.store <> s.store OFFSET 0)
        THEN (SELECT bytes FROM did(file)) ELSE 0 END)
    FROM (SELECT file FROM replica_notes WHERE store = s.store AND cached_at > 'epoch' LIMIT $2) sample), 0)::bigint
FROM unnest($1::int[]) s (store);
