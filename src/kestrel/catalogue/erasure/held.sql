-- name: totals
SELECT a.name, t.part, t.files, t.bytes FROM totals t JOIN accounts a ON a.id = t.subject
WHERE t.kind = 'held' AND t.subject BETWEEN $1 AND $2 AND t.files > 0 ORDER BY t.bytes DESC, a.name, t.part;

-- name: owned
SELECT id FROM page_of_owned($1, $2, $3);

-- name: kept
SELECT id FROM kept_dids WHERE keeper = $1 AND id > $2 ORDER BY keeper, id LIMIT $3;

-- name: held
-- A file that has locks is listed only if its rules keep copies waiting. The last column says so.
SELECT f.id, f.scope || ':' || f.name, billed.store, f.bytes, f.created_at,
    ARRAY(SELECT d.scope || ':' || d.name FROM datasets_of(f.id) c, live_did(c.dataset) d),
    EXISTS (SELECT FROM erasures WHERE did = f.id AND (stage <> 'scheduled' OR due <= catalogue_now())), billed.waits
FROM dids_of($1::bigint[]) f,
    LATERAL ((SELECT store, false AS waits FROM replicas_of(f.id) WHERE state = 'available'
                  AND NOT EXISTS (SELECT FROM locks_of(f.id) WHERE store > 0)
              ORDER BY cached_at <= 'epoch' NULLS FIRST, keep_until IS NULL, store LIMIT 1)
             UNION ALL SELECT store, true FROM kept_waiting(ARRAY[f.id]) WHERE counted ORDER BY waits, store LIMIT 1) billed
WHERE coalesce(f.keeper, f.owner) = $2
    AND ($3::int IS NULL OR (billed.store = $3 AND NOT EXISTS (
        SELECT FROM replicas_of(f.id) WHERE store <> $3 AND state IN ('available', 'archiving', 'uploading'))))
ORDER BY f.id;

-- name: take_withdrawn
SELECT did FROM erasures WHERE did = ANY(ARRAY(SELECT did FROM withdrawn_orders WHERE did = ANY($1::bigint[])))
ORDER BY did FOR UPDATE;

-- name: ordered
SELECT e.did, e.cause, f.scope || ':' || f.name, e.held_at, f.bytes, f.created_at,
    ARRAY(SELECT d.scope || ':' || d.name FROM datasets_of(e.did) c, live_did(c.dataset) d)
FROM ((SELECT did, cause, held_at FROM erasures WHERE account = $1 AND did > $2 ORDER BY account, did LIMIT $3)
      UNION ALL (SELECT did, cause, held_at FROM queued_orders WHERE account = $1 AND did > $2 AND cause = 'held'
                 ORDER BY did LIMIT $3)
      ORDER BY did FETCH FIRST $3 ROWS WITH TIES) e
LEFT JOIN live_did(e.did) f ON true ORDER BY e.did;
