-- name: units
-- The kind is tested apart from the look-up, or a plan made while there were few collections would read them all.
SELECT top, d.id, coalesce(content.files, 0)::bigint, coalesce(content.bytes, 0)::bigint,
    ARRAY(SELECT (part, sum(bytes)::bigint, sum(files) < content.files) FROM counters WHERE kind = 'present' AND subject = d.id
          GROUP BY part HAVING sum(files) > 0),
    (SELECT pg_current_snapshot()::text)
FROM unnest($1::bigint[]) top, beneath(top) b,
    LATERAL (SELECT id, kind FROM did(b.did) OFFSET 0) d,
    LATERAL (SELECT sum(files) AS files, sum(bytes) AS bytes FROM counters WHERE kind = 'content' AND subject = d.id) content
WHERE d.kind = 'dataset'
UNION ALL
SELECT id, id, 1, bytes,
    ARRAY(SELECT (store, f.bytes, state = 'archiving' AND bool_or(state = 'available') OVER ())
          FROM replicas_of(f.id) WHERE state IN ('uploading', 'archiving', 'available')),
    NULL
FROM dids_of($1::bigint[]) f WHERE kind = 'file';

-- name: widths
-- Each counts itself. With $3, only those that were born in that cell count.
SELECT top, (SELECT count(*) FROM (SELECT FROM beneath(top) WHERE did >> 48 = $3::int IS NOT FALSE LIMIT $2::bigint + 2) first)
FROM unnest($1::bigint[]) top;

-- name: stored
-- All but `Occupancy.UNPAID`.
SELECT subject, sum(bytes)::bigint FROM (
    SELECT subject, bytes FROM counters WHERE kind = 'stored' AND subject = ANY($1::bigint[]) AND part <> 3
    UNION ALL SELECT store, used FROM stored_elsewhere WHERE store > 0) everywhere
GROUP BY subject;

-- name: keep_grid
SELECT keep_grid(($1::bigint[])[1]);

-- name: by_datasets
-- The files beneath $1, by their datasets there.
SELECT datasets AS keys, array_agg(file) AS ids FROM (
    SELECT file, array_agg(b.did ORDER BY b.did) AS datasets
    FROM beneath($1) b CROSS JOIN members(b.did) c GROUP BY file
    UNION ALL SELECT $1, ARRAY[$1::bigint]) c
GROUP BY datasets;

-- name: by_runs
-- The $5 files beneath $1, in $4 runs of ids, each known by its first file. Those in two datasets come twice.
SELECT ARRAY[min(file)] AS keys, array_agg(file) AS ids FROM (
    SELECT file, (rank() OVER (ORDER BY file) - 1) * $4::int / greatest(1, $5::bigint) AS run
    FROM beneath($1) b CROSS JOIN members(b.did) c) c
GROUP BY run;

-- name: totals_of
-- Of the files in either of those, by the stores at which rule $2 has account $3 pay for them, and by which of those
-- are unmet, as `consequences.guards` has it. With no account: by the rule's stores. One pass of the index for each
-- array is several times as fast as a look-up for each file.
SELECT keys, coalesce(held, '{{}}'), files, bytes, (SELECT pg_current_snapshot()::text), coalesce(unmet, '{{}}')
FROM ({}) grouped, LATERAL (
    SELECT held, unmet, count(*) AS files, sum(bytes)::bigint AS bytes
    FROM (SELECT id, bytes FROM dids_of(ids) WHERE kind = 'file' OFFSET 0) f, LATERAL (
        SELECT array_agg(store) AS held, array_agg(store) FILTER (WHERE NOT EXISTS (
            SELECT FROM unpacked_replicas(s.replicas) r WHERE r.store = l.store AND state IN ('available', 'bad'))) AS unmet
        FROM state_of(f.id) s, unpacked_locks(CASE WHEN length(s.locks) > 17 * 8 THEN locks_of_rule(s.locks, $2) ELSE s.locks END) l
        WHERE $2::bigint IS NOT NULL AND rule = $2 AND store > 0 AND coalesce(account = $3, NOT leaving)) own
    GROUP BY 1, 2) totals;

-- name: reserved_runs
SELECT rule, dataset, stores FROM placements WHERE rule = ANY($1::bigint[]) ORDER BY rule, dataset;

-- name: of_the_same
-- For each dataset, one rule above it that has these clauses. It is only a preference, so few are read.
SELECT dataset, clauses, same.* FROM unnest($1::bigint[], $2::text[]) asked (dataset, clauses), LATERAL (
    SELECT r.id, r.stores FROM above(ARRAY[asked.dataset]) up,
        LATERAL (SELECT * FROM rules WHERE did = up.ancestor AND NOT ended LIMIT 20) r
    WHERE r.grouping <> 'NONE' AND r.clauses = asked.clauses::jsonb LIMIT 1) same;

-- name: placed
SELECT rule, dataset, stores FROM unnest($1::bigint[], $2::bigint[]) asked (rule, dataset),
    LATERAL (SELECT stores FROM placements p WHERE (p.rule, p.dataset) = (asked.rule, asked.dataset) OFFSET 0) p;
