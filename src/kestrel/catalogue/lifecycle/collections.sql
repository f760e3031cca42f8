-- name: create
-- Names are taken in one order, so that two calls cannot deadlock.
WITH wanted AS (
    SELECT * FROM unnest($1::text[], $2::text[], $3::text[], $4::int[], $5::bool[], $6::bool[], $7::bool[])
        w (scope, name, kind, owner, monotonic, described, offered)),
new AS (
    INSERT INTO dids (scope, name, kind, owner, state)
    SELECT scope, name, kind::did_kind, owner, 'registered' FROM wanted w
    WHERE (SELECT id FROM pack_for(w.scope, w.name)) IS NULL ORDER BY scope, name
    ON CONFLICT (scope, name) WHERE state <> 'abandoned' DO NOTHING RETURNING id, scope, name),
offered AS (
    INSERT INTO unmatched (did, metadata)
    SELECT id, CASE WHEN (scope, name) NOT IN (SELECT scope, name FROM wanted WHERE described) THEN '{}'::jsonb END FROM new
    WHERE (scope, name) NOT IN (SELECT scope, name FROM wanted WHERE NOT offered)),
made AS (
    INSERT INTO collections (id, monotonic)
    SELECT id, (scope, name) IN (SELECT scope, name FROM wanted WHERE monotonic) FROM new)
SELECT * FROM new;

-- name: set_status
UPDATE collections SET open = coalesce($2, open), monotonic = monotonic OR $3 WHERE id = $1;

-- name: ancestors
SELECT ancestor FROM above(ARRAY[$1::bigint]);

-- name: child_of_others
SELECT (SELECT scope || ':' || name FROM did(child)) FROM links
WHERE parent = $1 AND $2::int NOT IN (SELECT owners(child)) LIMIT 1;

-- name: linked
SELECT child FROM links WHERE parent = $1 AND child = ANY($2::bigint[]);

-- name: link
INSERT INTO links (parent, child) SELECT $1, unnest($2::bigint[]);

-- name: unlink
DELETE FROM links WHERE parent = $1 AND child = ANY($2::bigint[]) RETURNING child;

-- name: sample
-- Only as many files are looked up as it takes. The lowest lots of all parts win.
SELECT c.lot, f.scope, f.name
FROM (SELECT file, random() AS lot FROM (SELECT DISTINCT file FROM beneath($1) b CROSS JOIN members(b.did) c) c
      ORDER BY lot) c,
    LATERAL (SELECT scope, name FROM did(c.file) WHERE state::text = 'registered' OFFSET 0) f
LIMIT $2;

-- name: unfinished
-- Every open upload is queued, and there are far fewer of those than a dataset can have files.
SELECT f.scope || ':' || f.name FROM (
    SELECT unnest(files) FROM tasks WHERE job = 'upload' AND holder IS NULL
    UNION SELECT unnest(files) FROM tasks WHERE job = 'upload' AND holder IS NOT NULL) queued (id),
    LATERAL (SELECT FROM membership(queued.id, $1) OFFSET 0) member,
    LATERAL (SELECT scope, name FROM did(queued.id) WHERE state::text = 'provisional' OFFSET 0) f
WHERE NOT EXISTS (SELECT FROM replicas_of(queued.id) WHERE state = 'archiving') ORDER BY 1;
