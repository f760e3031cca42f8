-- name: holdings
-- One statement, so that nothing is shown complete on totals from two moments.
-- Datasets that are spread get rows of their own, if $2 names this cell. A row with no store counts all that have files.
WITH datasets AS MATERIALIZED (
    SELECT b.did, whole.files, CASE WHEN $2::int IS NULL THEN 0
        WHEN b.did >> 48 <> $2 OR (SELECT true FROM parts WHERE collection = b.did LIMIT 1) THEN b.did ELSE 0 END AS spread
    FROM beneath($1) b, LATERAL (SELECT sum(files) AS files FROM counters WHERE kind = 'content' AND subject = b.did) whole
    WHERE whole.files > 0)
SELECT d.spread, here.part, count(*) FILTER (WHERE here.files = d.files), sum(here.files)::bigint, sum(here.bytes)::bigint
FROM datasets d,
    LATERAL (SELECT part, files, bytes FROM totals WHERE kind = 'present' AND subject = d.did AND files > 0 OFFSET 0) here
GROUP BY 1, 2
UNION ALL SELECT spread, 0, count(*), 0, 0 FROM datasets GROUP BY 1;
