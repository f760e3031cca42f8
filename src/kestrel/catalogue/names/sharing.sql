-- name: size
SELECT count(*), count(*) FILTER (WHERE files > 0), coalesce(sum(files), 0)
FROM (SELECT did FROM beneath($1) LIMIT $2) b,
    LATERAL (SELECT sum(files) AS files FROM counters WHERE kind = 'content' AND subject = b.did) content;

-- name: alike
-- Nothing if no file is shared, unless $2.
WITH listed AS MATERIALIZED (
    SELECT file, array_agg(b.did ORDER BY b.did) AS datasets
    FROM beneath($1) b, LATERAL (SELECT file FROM members(b.did) OFFSET 0) c GROUP BY file)
SELECT datasets, ARRAY(SELECT store FROM replicas_of(listed.file) WHERE state = 'available' ORDER BY 1),
    count(*), sum((SELECT bytes FROM did(listed.file)))::bigint
FROM listed WHERE $2 OR EXISTS (SELECT FROM listed WHERE cardinality(datasets) > 1) GROUP BY 1, 2;
