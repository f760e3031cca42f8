-- name: note
INSERT INTO losses (file, bytes, adler32, store, outcome, dump, evidence)
SELECT file, bytes, adler32, store, outcome, s.dump, concat_ws(', and ', s.reason, fault)
FROM unnest($1::bigint[], $2::bigint[], $3::bigint[], $4::int[], $5::loss_outcome[], $6::text[])
    new (file, bytes, adler32, store, outcome, fault)
LEFT JOIN LATERAL (SELECT dump, reason FROM probes WHERE (store, file) = (new.store, new.file) LIMIT 1) s ON true;

-- name: end_of_page
SELECT max(file) FROM (SELECT file FROM losses WHERE outcome <= 'lost' AND file > $1 ORDER BY file LIMIT $2) page;

-- name: follow_up
WITH seen AS MATERIALIZED (
    SELECT id, outcome AS was, CASE
        WHEN NOT EXISTS (SELECT FROM did(l.file) WHERE state = 'registered') THEN 'written_off'
        WHEN l.store = ANY(present) THEN 'repaired'
        WHEN present = '{}' AND sought AND EXISTS (SELECT FROM write_offs WHERE file = l.file) THEN 'written_off'
        WHEN present = '{}' THEN 'lost'
        WHEN EXISTS (SELECT FROM locks_of(l.file) k WHERE k.store <> ALL(present)) THEN 'repairing'
        ELSE 'unneeded' END::loss_outcome AS outcome
    FROM losses l, LATERAL (
        SELECT coalesce(array_agg(store), '{}') AS present FROM replicas_of(l.file) WHERE state = 'available') r
    WHERE outcome <= 'lost' AND file > $1 AND file <= $2)
UPDATE losses l SET outcome = seen.outcome FROM seen WHERE l.id = seen.id AND seen.outcome <> was AND l.outcome = was;
