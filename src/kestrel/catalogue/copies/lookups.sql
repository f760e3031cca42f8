-- name: named
SELECT wanted.n, d.kind, d.id, d.scope, d.name, d.bytes, d.adler32, d.md5, d.guid, f.replicas, f.paths, f.hidden, f.datasets
FROM unnest($1::text[], $2::text[]) WITH ORDINALITY wanted (scope, name, n) JOIN names d USING (scope, name)
LEFT JOIN listed_replicas f ON f.file = d.id;

-- name: window
-- The files beneath the collections $1 with ids from $2 to $3, each with the collections that hold it, and the next id
-- after them. It stops when its `room` is full: at $4 memberships, or at $5 for each dataset if that is more, up to $6.
-- There is no room if $7 collections or more lie beneath them, unless that is NULL.
WITH homes AS MATERIALIZED (SELECT top, b.did FROM unnest($1::bigint[]) top, beneath(top) b LIMIT $7),
room AS (SELECT CASE WHEN count(*) >= $7 THEN 0 ELSE greatest($4::bigint, least($5 * count(*), $6)) END AS size FROM homes),
members AS (
    SELECT top, file FROM homes,
        LATERAL (SELECT file FROM contents WHERE dataset = did AND file BETWEEN $2 AND $3::bigint OFFSET 0) c
    LIMIT (SELECT size FROM room))
SELECT coalesce(array_agg(file), '{}') AS files, coalesce(array_agg(top), '{}') AS tops, (SELECT size FROM room) AS room,
    (SELECT min(file) FROM homes,
        LATERAL (SELECT file FROM contents WHERE dataset = did AND file > $3 ORDER BY file LIMIT 1) c
     WHERE $3 < 9223372036854775807) AS following
FROM members;

-- name: few_beneath
-- The first $2 files of each collection that has no collections in it.
SELECT top, ARRAY(SELECT file FROM contents WHERE dataset = top ORDER BY file LIMIT $2) FROM unnest($1::bigint[]) top
WHERE (SELECT child FROM links WHERE parent = top LIMIT 1) IS NULL;

-- name: page
-- With each file's count of events, if $2 asks for that and any DID has one.
SELECT id, scope, name, bytes, adler32, md5, guid,
    CASE WHEN $2 AND (SELECT key_in_use('events'))
        THEN (SELECT number FROM metadata_at(id, 'events') LIMIT 1) END
FROM dids
WHERE id = ANY($1::bigint[]) AND state::text IN ('provisional', 'registered') ORDER BY id;

-- name: replicas_of
SELECT file, replicas, paths, hidden, datasets FROM listed_replicas WHERE file = ANY($1::bigint[]);

-- name: wanted
SELECT DISTINCT file, store FROM locks WHERE file = ANY($1::bigint[]) AND store > 0 AND NOT leaving;

-- name: tops_of
SELECT DISTINCT file, ancestor FROM contents, above(ARRAY[dataset])
WHERE file = ANY($1::bigint[]) AND ancestor = ANY($2::bigint[]);
