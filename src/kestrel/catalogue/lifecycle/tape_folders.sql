-- name: datasets
SELECT p.rule, p.dataset, d.name,
    EXISTS (SELECT FROM above(ARRAY[p.dataset]) WHERE ancestor = (SELECT did FROM rules WHERE id = p.rule))
FROM unnest($1::bigint[], $2::bigint[]) p (rule, dataset) JOIN dids d ON d.id = p.dataset;
