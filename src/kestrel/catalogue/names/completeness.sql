-- name: holdings
-- One statement, so that nothing is shown complete on totals from two moments.
WITH datasets AS MATERIALIZED (
    SELECT b.did, whole.files FROM beneath($1) b,
        LATERAL (SELECT sum(files) AS files FROM counters WHERE kind = 'content' AND subject = b.did) whole
    WHERE whole.files > 0)
SELECT here.part, count(*) FILTER (WHERE here.files = d.files), (SELECT count(*) FROM datasets),
    sum(here.files)::bigint, sum(here.bytes)::bigint
FROM datasets d,
    LATERAL (SELECT part, files, bytes FROM totals WHERE kind = 'present' AND subject = d.did AND files > 0 OFFSET 0) here
GROUP BY here.part;
