-- name: note
-- A repeat locks the receipt, so it too waits for the standby.
WITH new AS (
    INSERT INTO receipts AS r VALUES ($1, $2, catalogue_now())
    ON CONFLICT (sender) DO UPDATE SET batch = excluded.batch, at = excluded.at WHERE r.batch < excluded.batch
    RETURNING at)
INSERT INTO read_batches (at, datasets, reads, readers) SELECT least(at, $5), $3, $4, $6 FROM new;

-- name: any_noted
(SELECT true FROM read_batches ORDER BY id LIMIT 1) UNION ALL (SELECT true FROM travelling_reads WHERE home = $1 LIMIT 1);

-- name: fold
-- $2 is this cell, and $3 the number of an id's bits that are not its home's.
WITH taken AS (
    DELETE FROM read_batches WHERE id = ANY(ARRAY(SELECT id FROM read_batches ORDER BY id LIMIT $1 FOR UPDATE SKIP LOCKED))
    RETURNING *),
arrived AS (DELETE FROM travelling_reads WHERE home = $2 RETURNING *),
summed AS (
    SELECT (dataset >> $3)::integer AS home, dataset, reader, sum(n)::bigint AS n, max(at) AS at FROM (
        SELECT dataset, n, at, reader FROM taken, unnest(datasets, reads, readers) noted (dataset, n, reader)
        UNION ALL SELECT noted.* FROM arrived, unnest(datasets, reads, read_at, readers) noted) each
    GROUP BY dataset, reader),
sent AS (
    INSERT INTO travelling_reads (home, datasets, reads, read_at, readers)
    SELECT home, array_agg(dataset), array_agg(n), array_agg(at), array_agg(reader) FROM summed WHERE home <> $2 GROUP BY home),
added AS (
    INSERT INTO dataset_reads AS r (dataset, reads, read_at, readers)
    SELECT dataset, sum(n), max(at), (array_remove(array_agg(reader), NULL))[:100] FROM summed WHERE home = $2 GROUP BY 1 ORDER BY 1
    ON CONFLICT (dataset) DO UPDATE SET reads = r.reads + excluded.reads, read_at = greatest(r.read_at, excluded.read_at),
        readers = CASE WHEN r.readers @> excluded.readers AND cardinality(r.readers) < 100 THEN r.readers
            ELSE (excluded.readers || ARRAY(SELECT id FROM unnest(r.readers) id WHERE id <> ALL(excluded.readers)))[:100] END)
SELECT (SELECT count(*) FROM summed), (SELECT count(*) FROM taken);

-- name: any_travelling
SELECT true FROM travelling_reads WHERE home BETWEEN $1 AND $2 LIMIT 1;

-- name: set_out
-- Each cell has its own clock, so a time travels as an age.
DELETE FROM travelling_reads WHERE (home, id) IN (
    SELECT home, id FROM travelling_reads WHERE home BETWEEN $1 AND $2 AND home <> $3 LIMIT $4 FOR UPDATE SKIP LOCKED)
RETURNING home, datasets::text, reads::text, ARRAY(SELECT catalogue_now() - at FROM unnest(read_at) at)::text, readers::text;

-- name: arrive
INSERT INTO travelling_reads (home, datasets, reads, read_at, readers)
SELECT home, datasets::bigint[], reads::bigint[], ARRAY(SELECT catalogue_now() - age FROM unnest(ages::interval[]) age), readers::int[]
FROM unnest($1::integer[], $2::text[], $3::text[], $4::text[], $5::text[]) new (home, datasets, reads, ages, readers);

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
