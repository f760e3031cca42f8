-- name: add_walks
-- Once an account has a second's worth of turns in the small lane, its further walks overflow into the bulk lane.
-- The order has every turn worked out before a row is written. Each would else read past the rows before it.
INSERT INTO pending (did, rule, releasing, size, bulk, account, turn)
SELECT did, rule, releasing, size, bulk, account, next_turn(account, bulk) - length_of_turn(size)
    + sum(length_of_turn(size)) OVER (PARTITION BY account, bulk ORDER BY n)
FROM (
    SELECT *, size > small OR next_turn(account, false) - length_of_turn(size) - catalogue_now()
        + sum(length_of_turn(size)) OVER (PARTITION BY account, size > small ORDER BY n) > interval '1 s' AS bulk
    FROM unnest($1::bigint[], $2::bigint[], $3::boolean[], $4::int[]) WITH ORDINALITY walk (did, rule, releasing, small, n),
        LATERAL (SELECT coalesce(sum(files), 1) AS size FROM counters WHERE kind = 'content' AND subject = did) content,
        LATERAL (SELECT coalesce((SELECT account FROM rules WHERE id = walk.rule),
                                 (SELECT owner FROM did(walk.did))) AS account OFFSET 0) asker) walks
ORDER BY n;

-- name: add_files
INSERT INTO pending (did, files, size, releasing, bulk)
SELECT dataset, array_agg(file), count(*), releasing, bulk
FROM unnest($1::bigint[], $2::bigint[], $3::boolean[], $4::boolean[], $5::int[]) new (dataset, file, releasing, bulk, part)
GROUP BY dataset, releasing, bulk, part;

-- name: take_small
-- Row by row until they have $1 files, so that it locks no row that it leaves. With $2, only those whose turn has come.
WITH RECURSIVE last (turn) AS MATERIALIZED (SELECT CASE WHEN $2 THEN catalogue_now() ELSE 'infinity' END),
taken AS (
    SELECT * FROM (SELECT id, turn, size + 1 AS total FROM pending
                   WHERE NOT bulk AND turn <= (TABLE last) AND id NOT IN (SELECT item[1] FROM set_aside WHERE step = 'Evaluation')
                   ORDER BY turn, id LIMIT 1 FOR UPDATE SKIP LOCKED) first
    UNION ALL
    SELECT following.id, following.turn, total + size + 1 FROM taken, LATERAL (
        SELECT id, turn, size FROM pending WHERE NOT bulk AND (turn, id) > (taken.turn, taken.id) AND turn <= (TABLE last)
            AND id NOT IN (SELECT item[1] FROM set_aside WHERE step = 'Evaluation')
        ORDER BY turn, id LIMIT 1 FOR UPDATE SKIP LOCKED) following
    WHERE total < $1::int)
DELETE FROM pending p WHERE id = ANY(ARRAY(SELECT id FROM taken))
RETURNING *, (SELECT kind FROM did(p.did));

-- name: take_bulk
DELETE FROM pending p WHERE id = ANY(ARRAY(
    SELECT id FROM pending WHERE bulk AND ($2::bigint IS NULL OR size <= $2)
        AND id NOT IN (SELECT item[1] FROM set_aside WHERE step = 'Evaluation')
    ORDER BY turn LIMIT $1 FOR UPDATE SKIP LOCKED))
RETURNING *, (SELECT kind FROM did(p.did));

-- name: take_one
DELETE FROM pending p WHERE id = $1 RETURNING *, (SELECT kind FROM did(p.did));

-- name: put_back
INSERT INTO pending (did, rule, releasing, files, size, bulk, turn)
SELECT did, rule, releasing, files::bigint[], size, bulk, catalogue_now() + make_interval(secs => wait)
FROM unnest($1::bigint[], $2::bigint[], $3::boolean[], $4::text[], $5::bigint[], $6::boolean[], $7::float8[])
    new (did, rule, releasing, files, size, bulk, wait);

-- name: arrears
SELECT coalesce(sum(size), 0) FROM pending WHERE NOT bulk AND turn < catalogue_now() - interval '1 s'
    AND id NOT IN (SELECT item[1] FROM set_aside WHERE step = 'Evaluation');

-- name: members
SELECT ARRAY(SELECT file FROM page_of_members(did, first_file, most, last_file))
FROM unnest($1::bigint[], $2::bigint[], $3::bigint[], $4::int[]) WITH ORDINALITY r (did, first_file, last_file, most, n)
ORDER BY n;

-- name: expand
-- The datasets beneath a container take its place, however deep they lie. If they are small in all, they use up turns of the account $6.
INSERT INTO pending (did, rule, releasing, size, bulk, account, turn)
SELECT child, $2, $3, size, whole > $4, CASE WHEN whole <= $4 THEN $6::int END,
    CASE WHEN whole <= $4 THEN next_turn($6, false) + length_of_turn(total - size - 1)
         ELSE catalogue_now() + make_interval(secs => $5::float8 * total) END
FROM (SELECT child, size, sum(size + 1) OVER (ORDER BY child) AS total, sum(size + 1) OVER () AS whole
      FROM beneath($1) b (child),
          LATERAL (SELECT coalesce(sum(files), 1) AS size FROM counters WHERE kind = 'content' AND subject = child) c
      WHERE (SELECT kind FROM did(child)) = 'dataset') children;

-- name: expand_page
-- At most $5 members of a wide container, after $4, take its place. Whatever is left stays one row.
-- A container that is reached by several ways is queued once, and has a transaction to itself, as it counts for $6 files.
WITH page AS MATERIALIZED (SELECT child FROM links WHERE parent = $1 AND child > $4 ORDER BY parent, child LIMIT $5),
members AS (
    SELECT child, CASE kind WHEN 'container' THEN $6::bigint ELSE (
        SELECT coalesce(sum(files), 1) FROM counters WHERE kind = 'content' AND subject = child) END AS size
    FROM page, LATERAL (SELECT kind FROM did(child) OFFSET 0) d
    WHERE CASE kind WHEN 'container' THEN NOT EXISTS (
            SELECT FROM pending WHERE did = child AND rule IS NOT DISTINCT FROM $2::bigint AND releasing = $3 AND after_child = 0 OFFSET 0)
        ELSE (SELECT true FROM page_of_members(child, 0, 1)) END)
INSERT INTO pending (did, rule, releasing, size, bulk, after_child, turn)
SELECT child, $2, $3, size, true, 0, catalogue_now() + make_interval(secs => $7::float8 * sum(size + 1) OVER (ORDER BY child)) FROM members
UNION ALL
SELECT $1, $2, $3, $6, true, max(child), catalogue_now() + make_interval(secs => $7 * (SELECT coalesce(sum(size + 1), 0) FROM members) / 2)
FROM page HAVING count(*) = $5;

-- name: split
-- Cuts a range of a dataset into ranges of $6 files, reading at most $7. Whatever is left stays one range.
-- Their turns follow on from its own, $9.
WITH starts AS (
    SELECT min(file) AS file, count(*) AS size, n / $6::int AS part
    FROM (SELECT file, row_number() OVER (ORDER BY file) - 1 AS n
          FROM page_of_members($1, $4, $7::int + 1, $5)) c
    GROUP BY part)
INSERT INTO pending (did, rule, releasing, first_file, last_file, size, bulk, turn)
SELECT $1, $2, $3, file, coalesce(lead(file) OVER (ORDER BY part) - 1, $5),
    CASE WHEN part * $6 = $7 THEN $7 ELSE size END, true,
    -- The rest is cut halfway through, so that the evaluators never run dry.
    greatest(catalogue_now(), $9::timestamptz) + make_interval(secs => $8::float8 * CASE WHEN part * $6 = $7 THEN $7 / 2 ELSE part * $6 END)
FROM starts;

-- name: could_lock
SELECT DISTINCT file
FROM (SELECT did, array_agg(file) AS files FROM unnest($1::bigint[], $2::bigint[]) pair (file, did) GROUP BY did) asked,
    above(ARRAY[asked.did]) a,
    LATERAL (SELECT files, first_file, last_file FROM pending WHERE did = a.ancestor AND NOT releasing OFFSET 0) p,
    unnest(asked.files) file
WHERE CASE WHEN p.files IS NULL THEN file BETWEEN first_file AND last_file ELSE file = ANY(p.files) END;

-- name: has_bulk
SELECT EXISTS (SELECT FROM pending WHERE bulk AND id NOT IN (SELECT item[1] FROM set_aside WHERE step = 'Evaluation'));
