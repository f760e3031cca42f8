-- name: note
INSERT INTO read_batches (datasets, reads)
SELECT datasets::bigint[], reads::bigint[] FROM unnest($1::text[], $2::text[]) new (datasets, reads);

-- name: any_noted
SELECT true FROM read_batches ORDER BY id LIMIT 1;

-- name: fold
WITH taken AS (
    DELETE FROM read_batches WHERE id = ANY(ARRAY(SELECT id FROM read_batches ORDER BY id LIMIT $1 FOR UPDATE SKIP LOCKED))
    RETURNING *),
added AS (
    INSERT INTO dataset_reads AS r (dataset, reads, read_at)
    SELECT dataset, sum(n), max(at) FROM taken, unnest(datasets, reads) noted (dataset, n) GROUP BY 1 ORDER BY 1
    ON CONFLICT (dataset) DO UPDATE SET reads = r.reads + excluded.reads, read_at = greatest(r.read_at, excluded.read_at)
    RETURNING 1)
SELECT (SELECT count(*) FROM added), (SELECT count(*) FROM taken);

-- name: of
SELECT dataset, reads, read_at FROM dataset_reads WHERE dataset = ANY($1::bigint[]);

-- name: most_read
SELECT did, reads, read_at FROM (SELECT * FROM dataset_reads ORDER BY magnitude DESC, reads DESC OFFSET 0) r,
    LATERAL (SELECT scope || ':' || name AS did FROM did(dataset) WHERE state::text = 'registered' OFFSET 0) d
ORDER BY magnitude DESC, reads DESC LIMIT $1;

-- name: most_read_in
SELECT scope || ':' || name, reads, read_at
FROM (SELECT id, scope, name, state FROM collection_dids WHERE scope = $2 AND kind <> 'file' OFFSET 0) d,
    LATERAL (SELECT reads, read_at FROM dataset_reads WHERE dataset = d.id OFFSET 0) r
WHERE state = 'registered' ORDER BY reads DESC LIMIT $1;
