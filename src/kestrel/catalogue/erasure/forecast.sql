-- name: emptying
SELECT file, dataset, (SELECT scope || ':' || name FROM dids WHERE id = dataset) FROM contents
WHERE file = ANY($1::bigint[]) AND (SELECT stage FROM erasures WHERE did = dataset) = 'final';

-- name: ordered_beneath
WITH below AS MATERIALIZED (SELECT did FROM beneath($1)),
files AS MATERIALIZED (
    SELECT file FROM below, LATERAL (SELECT file FROM contents WHERE dataset = below.did LIMIT $2) own LIMIT $2)
SELECT did FROM (SELECT did FROM below WHERE did <> $1 UNION ALL TABLE files) member
WHERE EXISTS (SELECT FROM erasures WHERE did = member.did OFFSET 0)
    OR EXISTS (SELECT FROM rules WHERE did = member.did AND NOT ended AND erases IS TRUE OFFSET 0)
UNION ALL
SELECT did FROM ((SELECT did FROM erasures LIMIT $2) UNION ALL (SELECT did FROM rules WHERE erases AND NOT ended LIMIT $2)) given
WHERE (SELECT count(*) FROM files) = $2
    AND EXISTS (SELECT FROM contents WHERE file = given.did AND $1 IN (SELECT ancestor FROM above(ARRAY[dataset])) OFFSET 0)
LIMIT $3;
