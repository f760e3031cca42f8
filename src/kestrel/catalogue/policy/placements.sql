-- name: put
INSERT INTO placements (rule, dataset, stores)
SELECT rule, dataset, stores::int[] FROM unnest($1::bigint[], $2::bigint[], $3::text[]) new (rule, dataset, stores)
ON CONFLICT DO NOTHING RETURNING rule;

-- name: take_rule
SELECT FROM rules WHERE id = $1 FOR NO KEY UPDATE;

-- name: of_rule
SELECT dataset, stores FROM placements WHERE rule = $1;

-- name: drop
DELETE FROM placements WHERE rule = $1 AND dataset = ANY($2::bigint[]);

-- name: send
WITH found AS MATERIALIZED (
    SELECT rule, dataset, stores FROM unnest($1::bigint[], $2::bigint[]) asked (rule, dataset),
        LATERAL (SELECT stores FROM placements p WHERE (p.rule, p.dataset) = (asked.rule, asked.dataset) OFFSET 0) p),
marked AS (INSERT INTO unsent SELECT DISTINCT dataset FROM found)
TABLE found;
