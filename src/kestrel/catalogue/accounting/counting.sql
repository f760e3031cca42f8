-- name: claim
UPDATE usage_counts SET due = catalogue_now() + $2::interval
WHERE kind = (SELECT kind FROM usage_counts WHERE kind = $1 AND due <= catalogue_now() FOR UPDATE SKIP LOCKED) RETURNING true;

-- name: keep_claim
UPDATE usage_counts SET due = greatest(due, catalogue_now() + $2::interval) WHERE kind = $1;

-- name: page
-- Opens the next three statements: about $2 counters of each of the kinds $3, of whole subjects after $1. Each of them
-- gives at least one row, with the last subject, or NULL if none follows. One subject's are read at one instant.
WITH edge AS MATERIALIZED (
    SELECT min((SELECT subject FROM counters WHERE kind = wanted AND subject > $1 ORDER BY subject OFFSET $2 LIMIT 1)) AS last
    FROM unnest($3::counter_kind[]) wanted),
page AS (
    SELECT c.* FROM unnest($3) wanted, LATERAL (
        SELECT * FROM counters
        WHERE kind = wanted AND subject > $1 AND subject <= (SELECT coalesce(last, 9223372036854775807) FROM edge) OFFSET 0) c)

-- name: of_stores
-- As `kestrel store list` has them: the available replicas, and the room that all take.
SELECT last, name, name, files, bytes FROM edge LEFT JOIN (
    SELECT (SELECT name FROM stores WHERE id = subject), coalesce(sum(files) FILTER (WHERE part = 0), 0)::bigint AS files,
        coalesce(sum(bytes) FILTER (WHERE part <> 3), 0)::bigint AS bytes
    FROM page GROUP BY subject) found ON true;

-- name: of_accounts
SELECT * FROM edge LEFT JOIN (
    SELECT (SELECT name FROM stores WHERE id = part) AS store, (SELECT name FROM accounts WHERE id = subject),
        sum(files)::bigint AS files, sum(bytes)::bigint AS bytes
    FROM page WHERE (files, bytes) <> (0, 0) GROUP BY subject, part) found ON true;

-- name: of_datasets
SELECT * FROM edge LEFT JOIN (
    SELECT (SELECT name FROM stores WHERE id = part) AS store, scope, sum(files)::bigint AS files, sum(bytes)::bigint AS bytes
    FROM (SELECT part, (SELECT scope FROM did(subject)), sum(files) AS files, sum(bytes) AS bytes
          FROM page GROUP BY subject, part HAVING sum(files) > 0) datasets
    GROUP BY part, scope) found ON true;

-- name: of_lone_files
-- Likewise for the files that are in no dataset. They are found by their rules.
WITH edge AS MATERIALIZED (SELECT (SELECT did FROM rules WHERE NOT ended AND did > $1 ORDER BY did OFFSET $2 LIMIT 1) AS last),
page AS (
    SELECT DISTINCT did FROM rules WHERE NOT ended AND did > $1 AND did <= (SELECT coalesce(last, 9223372036854775807) FROM edge))
SELECT * FROM edge LEFT JOIN (
    SELECT (SELECT name FROM stores WHERE id = r.store), scope, count(*), sum(bytes)::bigint
    FROM page, LATERAL (SELECT file, replicas FROM state_of(did) WHERE datasets = '' OFFSET 0) f,
        LATERAL (SELECT scope, bytes FROM did(f.file) OFFSET 0) d, unpacked_replicas(f.replicas) r
    WHERE r.state = 'available' GROUP BY r.store, scope) found ON true;

-- name: of_shared_files
-- Likewise, and below zero: what a scope's datasets have counted more than once.
WITH edge AS MATERIALIZED (
    SELECT (SELECT file FROM page_of_shared($1, $2::bigint + 1) ORDER BY file OFFSET $2) AS last),
page AS (
    SELECT f.* FROM page_of_shared($1, $2 + 1) shared, state_of(shared.file) f WHERE length(datasets) > 8)
SELECT * FROM edge LEFT JOIN (
    SELECT (SELECT name FROM stores WHERE id = r.store), scope, sum(1 - times)::bigint, sum((1 - times) * bytes)::bigint
    FROM page, LATERAL (
            SELECT (SELECT scope FROM did(dataset)), count(*) AS times
            FROM generate_series(1, length(datasets), 8) start,
                LATERAL (SELECT ('x' || encode(substr(datasets, start, 8), 'hex'))::bit(64)::bigint) one (dataset)
            GROUP BY 1 HAVING count(*) > 1) scopes,
        LATERAL (SELECT bytes FROM did(file) OFFSET 0) d, unpacked_replicas(replicas) r
    WHERE r.state = 'available' GROUP BY r.store, scope) found ON true;

-- name: counted
-- Nothing if a count that began later has been recorded.
UPDATE usage_counts SET first_at = coalesce(first_at, $2), last_at = $2, due = catalogue_now() + $3::interval
WHERE kind = $1 AND coalesce(last_at < $2, true) RETURNING true;

-- name: present
SELECT store, name, files, bytes FROM usage_spans WHERE kind = $1 AND until = 'infinity';

-- name: record
-- A figure that is replaced is kept if it is from before midnight, $3.
WITH changed AS MATERIALIZED (
    SELECT * FROM (SELECT ctid AS place, * FROM usage_spans WHERE kind = $1 AND until = 'infinity') old
    FULL JOIN unnest($4::text[], $5::text[], $6::bigint[], $7::bigint[]) new (store, name, new_files, new_bytes) USING (store, name)
    WHERE (coalesce(files, 0), coalesce(bytes, 0)) <> (coalesce(new_files, 0), coalesce(new_bytes, 0))),
kept AS (INSERT INTO usage_spans SELECT since, $2, files, bytes, kind, store, name FROM changed WHERE since < $3),
emptied AS (DELETE FROM usage_spans WHERE ctid = ANY(ARRAY(SELECT place FROM changed WHERE coalesce(new_files + new_bytes, 0) = 0)))
INSERT INTO usage_spans SELECT $2, 'infinity', new_files, new_bytes, $1, store, name FROM changed WHERE new_files + new_bytes <> 0
ON CONFLICT (kind, store, name, until) DO UPDATE SET since = $2, files = excluded.files, bytes = excluded.bytes;

-- name: trim
-- The days that go must not read as empty.
WITH spans AS (DELETE FROM usage_spans WHERE until < $1), days AS (DELETE FROM traffic_days WHERE day < $2)
UPDATE usage_counts SET first_at = $1, from_empty = false WHERE first_at < $1;
