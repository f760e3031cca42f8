-- name: named
SELECT wanted.n, d.kind, d.id, wanted.scope, wanted.name, d.bytes, d.adler32, d.md5, d.guid, d.replicas, f.paths, f.hidden, d.datasets
FROM unnest($1::text[], $2::text[]) WITH ORDINALITY wanted (scope, name, n),
    looked_up(wanted.scope, wanted.name) d, listing_of(d.id, d.noted, wanted.scope, wanted.name) f;

-- name: window
-- The files beneath the collections $1 with ids from $2 to $3, each with the collections that hold it, and the next id
-- after them. It stops when its `room` is full: at $4 memberships, or at $5 for each dataset if that is more, up to $6.
-- There is no room if $7 collections or more lie beneath them, unless that is NULL.
WITH homes AS MATERIALIZED (SELECT top, b.did FROM unnest($1::bigint[]) top, beneath(top) b LIMIT $7),
room AS (SELECT CASE WHEN count(*) >= $7 THEN 0 ELSE greatest($4::bigint, least($5 * count(*), $6)) END AS size FROM homes),
members AS (
    SELECT top, file FROM homes,
        LATERAL (SELECT file FROM members_between(did, $2, $3::bigint) OFFSET 0) c
    LIMIT (SELECT size FROM room))
SELECT coalesce(array_agg(file), '{}') AS files, coalesce(array_agg(top), '{}') AS tops, (SELECT size FROM room) AS room,
    (SELECT min(file) FROM homes,
        page_of_members(did, least($3, 9223372036854775807 - 1) + 1, 1) c
     WHERE $3 < 9223372036854775807) AS following
FROM members;

-- name: few_beneath
-- The first $2 files of each collection that has no collections in it.
SELECT top, ARRAY(SELECT file FROM page_of_members(top, 0, $2)) FROM unnest($1::bigint[]) top
WHERE (SELECT child FROM links WHERE parent = top LIMIT 1) IS NULL;

-- name: page
-- With each file's count of events, if $2 asks for that and any DID has one.
SELECT id, scope, name, bytes, adler32, md5, guid,
    CASE WHEN $2 AND (SELECT key_in_use('events'))
        THEN (SELECT number FROM metadata_at(id, 'events') LIMIT 1) END
FROM live_dids($1::bigint[]) ORDER BY id;

-- name: replicas_of
SELECT file, replicas, paths, hidden, datasets FROM states_of($1::bigint[]), listing_of(file, noted);

-- name: wanted
SELECT DISTINCT file, store FROM locks_of_all($1::bigint[]) WHERE store > 0 AND NOT leaving;

-- name: tops_of
SELECT DISTINCT file, ancestor FROM datasets_of_all($1::bigint[]), above(ARRAY[dataset])
WHERE ancestor = ANY($2::bigint[]);
