-- name: locks
-- The different sets of locks on the first $2 files of each unit, which is a dataset or a file, and on the files $5 of
-- the datasets $4.
-- With each, the stores whose copies are older than the latest drain, and the former locks of rules that may return.
-- With $3 it is those of all rules, for an undo that has yet to state its rules.
SELECT locks, older, former, array_agg(DISTINCT unit) FROM (
        SELECT unit, file FROM unnest($1::bigint[]) unit,
            LATERAL ((SELECT file FROM contents WHERE dataset = unit ORDER BY file LIMIT $2) UNION ALL SELECT unit) first
        UNION ALL SELECT * FROM unnest($4::bigint[], $5::bigint[])) c,
    LATERAL (SELECT locks, ARRAY(
                 SELECT store FROM unpacked_replicas(replicas) WHERE state = 'available'
                     AND (verified_at >= (SELECT max(began) FROM drains)) IS NOT TRUE) AS older,
                 ARRAY(SELECT (rule, stores, (SELECT id FROM rules WHERE uuid = rule AND came_back IS NOT NULL AND ended IS NOT TRUE))
                       FROM former_locks WHERE file = c.file AND ($3 OR may_return(rule)) ORDER BY rule) AS former
             FROM file_states WHERE file = c.file OFFSET 0) f
GROUP BY locks, older, former;

-- name: departures
-- Of a rule that leaves two stores, nobody can tell which of them a new copy stands for.
SELECT rule, min(store), min(began) FROM drained_rules r
WHERE rule = ANY($1::bigint[]) AND EXISTS (SELECT FROM drains d WHERE (d.store, d.began) = (r.store, r.began))
GROUP BY rule HAVING count(*) = 1;

-- name: note_departures
INSERT INTO drained_rules SELECT rule, store, began FROM unnest($1::bigint[], $2::int[]) new (rule, store)
JOIN drains USING (store) ORDER BY 1, 2 ON CONFLICT DO NOTHING;

-- name: chosen
-- The other rule may cover the unit's files through another dataset.
SELECT unit, coalesce(r.stores, CASE WHEN r.grouping = 'DATASET' THEN ARRAY(
    SELECT unnest(stores) FROM placements p WHERE p.rule = pair.rule AND dataset = ANY(unit || ARRAY(
        SELECT dataset FROM contents
        WHERE file = coalesce((SELECT file FROM contents WHERE dataset = unit ORDER BY file LIMIT 1), unit)))) END)
FROM unnest($1::bigint[], $2::bigint[]) pair (unit, rule),
    LATERAL (SELECT stores, grouping FROM rules WHERE id = pair.rule AND ended IS NOT TRUE OFFSET 0) r;

-- name: chosen_by_rivals
-- With $3, by any rule with other clauses.
SELECT up.did, array_agg(DISTINCT store) FROM rules own, above($1::bigint[]) up
JOIN rules r ON r.did = up.ancestor AND NOT r.ended,
    unnest(coalesce(r.stores, (SELECT stores FROM placements p
                               WHERE r.grouping = 'DATASET' AND (p.rule, p.dataset) = (r.id, up.did)))) store
WHERE own.id = $2 AND ($3 OR own.redirected OR r.redirected) AND r.clauses <> own.clauses GROUP BY up.did;

-- name: redirected
SELECT id FROM rules WHERE id = ANY($1::bigint[]) AND redirected;

-- name: beneath
SELECT did FROM beneath($1);

-- name: note_survey
INSERT INTO surveys AS s SELECT $1, dataset, stores::int[], $2, files::bigint[]
FROM unnest($3::bigint[], $4::text[], $5::text[]) new (dataset, stores, files) ORDER BY 2
ON CONFLICT (rule, dataset) DO UPDATE SET stores = excluded.stores, files = excluded.files, began = greatest(s.began, excluded.began);

-- name: end_survey
DELETE FROM surveys WHERE rule = $1 AND began < $2;

-- name: surveyed
SELECT dataset, stores, files FROM surveys WHERE rule = $1 AND dataset = ANY($2::bigint[]);

-- name: all_to_read_again
SELECT DISTINCT unnest(files) FROM surveys WHERE rule = $1 LIMIT $2;

-- name: surveyed_in_all
SELECT DISTINCT unnest(stores) FROM surveys WHERE rule = $1;
