-- name: last_dumps
SELECT d.* FROM unnest($1::int[]) s (id), LATERAL (
    (SELECT * FROM dumps WHERE store = s.id AND state::text = 'judged' ORDER BY id DESC LIMIT 1)
    UNION ALL (SELECT * FROM dumps WHERE store = s.id AND state::text <> 'receiving' ORDER BY id DESC LIMIT 1)) d
ORDER BY d.id;

-- name: dark_totals
SELECT store, state, count(*), coalesce(sum(bytes), 0)::bigint FROM dark_files WHERE store = ANY($1::int[]) GROUP BY 1, 2;

-- name: loss_totals
SELECT store, outcome, count(*) FROM losses WHERE store = ANY($1::int[]) GROUP BY 1, 2;

-- name: obstacles
SELECT s.id, probed.suspected, probed.failing,
    (SELECT error FROM (
        SELECT error, attempts FROM tasks WHERE job IN ('check', 'probe') AND store = s.id AND holder IS NULL LIMIT 100) t
     WHERE attempts > 0 LIMIT 1)
FROM unnest($1::int[]) s (id),
    LATERAL (SELECT count(*) AS suspected, count(failed_at) AS failing FROM probes WHERE store = s.id) probed;

-- name: obstacles_to_dumps
SELECT s.id, (SELECT problem FROM dump_collection WHERE store = s.id),
    (SELECT note FROM dark_files WHERE store = s.id AND state = 'held' LIMIT 1),
    (SELECT 'Dump ' || id || ' does not advance: ' || failure FROM dumps
     WHERE store = s.id AND state < 'judged' AND failure IS NOT NULL ORDER BY id LIMIT 1),
    (SELECT note FROM dark_files WHERE store = s.id AND state = 'sighted' AND note IS NOT NULL AND NOT unseen LIMIT 1)
FROM unnest($1::int[]) s (id);

-- name: recent_dumps
SELECT * FROM dumps WHERE store = $1 AND state <> 'receiving' ORDER BY id DESC LIMIT 1000;

-- name: dark_page
SELECT * FROM dark_files WHERE store = $1 AND state = $2 AND key > $3 ORDER BY key LIMIT $4;

-- name: losses_page
SELECT l.id, coalesce(f.scope || ':' || f.name, '') AS did, (SELECT name FROM stores WHERE id = l.store) AS store,
    coalesce((SELECT name FROM accounts WHERE id = f.owner), '') AS owner, l.bytes, outcome, found_at, dump, evidence
FROM losses l LEFT JOIN did(l.file) f ON true
WHERE l.store = $1 AND outcome = $2 AND l.id > $3 ORDER BY l.id LIMIT $4;

-- name: lost_page
-- With $4, the files that are written off instead. One that a dataset or a rule has wanted since then is in both.
WITH listed AS (
    (SELECT DISTINCT ON (l.file) l.file, l.store, l.bytes, found_at, dump, evidence FROM losses l
     WHERE NOT $4::boolean AND outcome <= 'lost' AND l.file > $3 AND ($2::int IS NULL OR l.store = $2)
         AND EXISTS (SELECT FROM did(l.file) WHERE state::text = 'registered'
                     AND ($1::text IS NULL OR owner = (SELECT id FROM accounts WHERE name = $1)) OFFSET 0)
         AND NOT EXISTS (SELECT FROM replicas_of(l.file) WHERE state = 'available')
         AND NOT EXISTS (SELECT FROM write_offs WHERE file = l.file OFFSET 0)
     ORDER BY l.file, l.id DESC LIMIT $5)
    UNION ALL
    (SELECT w.file, r.store, w.bytes, at, NULL, 'it was written off' || CASE WHEN wanted THEN ', and is wanted again' ELSE '' END
     FROM (SELECT * FROM write_offs WHERE $4 UNION ALL SELECT * FROM write_offs WHERE NOT $4 AND wanted) w, LATERAL (
         SELECT min(store) FILTER (WHERE store = coalesce($2, store)) AS store, bool_or(state = 'available') AS back
         FROM replicas_of(w.file)) r
     WHERE w.file > $3 AND back IS NOT TRUE AND ($2 IS NULL OR r.store IS NOT NULL)
         AND ($1 IS NULL OR (SELECT owner FROM did(w.file)) = (SELECT id FROM accounts WHERE name = $1))
     ORDER BY w.file LIMIT $5))
SELECT file, f.did, f.owner, coalesce((SELECT name FROM stores WHERE id = l.store), '') AS store, l.bytes,
    CASE WHEN $4 THEN 'written_off' ELSE 'lost' END AS outcome, found_at, dump, evidence
FROM listed l, LATERAL (
    SELECT scope || ':' || name AS did, (SELECT name FROM accounts WHERE id = owner) AS owner FROM did(l.file) LIMIT 1) f
ORDER BY file LIMIT $5;
