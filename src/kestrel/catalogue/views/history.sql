-- name: subject
-- An erased name stays taken, and keeps its history.
SELECT id, kind::text, state::text = 'erased' FROM did_named($1, $2);

-- name: names
-- A file that never arrived has no row, and the event of its end spells its name.
SELECT named.id, coalesce(
    (SELECT scope || ':' || name FROM did(named.id)),
    (SELECT left(detail, -length(' never arrived')) FROM events_of(named.id) WHERE kind = 'file.abandoned' LIMIT 1))
FROM unnest($1::bigint[]) named (id);

-- name: own
SELECT * FROM events_of($1) WHERE id > $2 ORDER BY id LIMIT $3;

-- name: up
-- Opens the next two statements: the collections that the file has been in, and when.
WITH RECURSIVE up (did, since, until) AS (
    SELECT $1::bigint, (SELECT created_at FROM did($1)), 'infinity'::timestamptz
    UNION
    SELECT parent, greatest(up.since, p.since), least(up.until, p.until) FROM up, LATERAL (
        SELECT dataset, joined_at, 'infinity'::timestamptz FROM datasets_of(up.did), membership(up.did, dataset)
        UNION ALL SELECT parent, joined_at, 'infinity' FROM links WHERE child = up.did
        UNION ALL SELECT parent, joined_at, until FROM former_parents WHERE child = up.did OFFSET 0)
        p (parent, since, until))

-- name: born_elsewhere
SELECT did, min(since), nullif(max(until), 'infinity') FROM up WHERE did >> 48 <> $1 >> 48 GROUP BY did;

-- name: of_file
-- With what happened to the rules above it, which is why it was copied and deleted: up to when it left them, and
-- unless they had ended before it joined them. Another cell than the file's is told of its collections in $4 to $6.
, spans AS (
    SELECT did, min(since) AS since, max(until) AS until FROM up WHERE did <> $1 GROUP BY did
    UNION ALL SELECT did, since, coalesce(until, 'infinity')
    FROM unnest($4::bigint[], $5::timestamptz[], $6::timestamptz[]) told (did, since, until)),
of_rules AS MATERIALIZED (
    SELECT e.* FROM spans a, events_of(a.did) e
    WHERE kind LIKE 'rule.%' AND kind NOT IN ('rule.ok', 'rule.complete', 'rule.stuck', 'rule.progress') AND at <= until),
earlier AS (
    SELECT rule FROM of_rules JOIN spans USING (did) WHERE rule IS NOT NULL GROUP BY rule
    HAVING max(id) FILTER (WHERE kind IN ('rule.removed', 'rule.expired', 'rule.erased')) = max(id) AND max(at) < min(since))
SELECT * FROM (
    SELECT * FROM events_of($1) UNION ALL SELECT * FROM of_rules WHERE (rule IN (TABLE earlier)) IS NOT TRUE) found
WHERE id > $2 ORDER BY id LIMIT $3;

-- name: beneath
SELECT did FROM beneath($1) ORDER BY did <> $1, did;

-- name: files
SELECT file FROM page_of_members($1, $2::bigint + 1, $3);

-- name: of_files
SELECT e.* FROM unnest($1::bigint[]) file, events_of(file) e WHERE (did, id) > ($2, $3) ORDER BY did, id LIMIT $4;

-- name: forget_losses
DELETE FROM losses WHERE id = ANY(ARRAY(
    SELECT id FROM losses WHERE outcome > 'lost' AND found_at < catalogue_now() - $1::interval LIMIT $2)) RETURNING 1;

-- name: forget_parents
DELETE FROM former_parents WHERE ctid = ANY(ARRAY(
    SELECT ctid FROM former_parents WHERE until < catalogue_now() - $1::interval LIMIT $2)) RETURNING 1;

-- name: forget_dark_files
DELETE FROM dark_files WHERE state >= 'deleted' AND (store, key) IN (
    SELECT store, key FROM dark_files WHERE state >= 'deleted' AND changed_at < catalogue_now() - $1::interval LIMIT $2)
RETURNING 1;
