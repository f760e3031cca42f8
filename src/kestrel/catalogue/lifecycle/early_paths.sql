-- name: reserve
INSERT INTO early_paths (scope, name, store, file, incarnation, expires_at, due)
VALUES ($1, $2, $3, nextval('dids_id_seq'), $4, catalogue_now() + $5::interval, catalogue_now() + $5::interval)
RETURNING file;

-- name: find
UPDATE early_paths SET signed = signed OR $4, server = coalesce(nullif(server, ''), $5),
    account = CASE WHEN $4 THEN $6 ELSE account END, due = least(due, CASE WHEN $4 THEN catalogue_now() + '10s' END)
WHERE (file, incarnation) = ($1, $2) AND store = $3 AND (NOT $4 OR (path IS NULL AND catalogue_now() - expires_at < '0'))
RETURNING *;

-- name: keep
INSERT INTO early_paths (scope, name, store, file, incarnation, signed, expires_at, server, account, due, path)
SELECT scope, name, store, file, incarnation, true, until, server,
    coalesce((SELECT account FROM signed_uploads s WHERE (s.file, s.incarnation) = (new.file, new.upload)), owner),
    catalogue_now(), path
FROM unnest($1::text[], $2::text[], $3::int[], $4::bigint[], $5::bigint[], $6::int[], $7::timestamptz[], $8::text[], $9::bigint[], $10::text[])
    new (scope, name, store, file, upload, owner, until, server, incarnation, path)
ON CONFLICT DO NOTHING;

-- name: take_back
DELETE FROM early_paths WHERE file = $1 AND incarnation = ANY($2::bigint[]);

-- name: of_name
SELECT * FROM early_paths WHERE (scope, name, store) = ($1, $2, $3) AND signed ORDER BY expires_at DESC, incarnation;

-- name: written_among
SELECT scope, name FROM unnest($1::text[], $2::text[], $3::int[]) w (scope, name, store)
WHERE (SELECT true FROM early_paths e WHERE (e.scope, e.name, e.store) = (w.scope, w.name, w.store) AND signed LIMIT 1);

-- name: shield
UPDATE early_paths SET expires_at = greatest(expires_at, catalogue_now() + $3::interval) WHERE (file, incarnation) = ($1, $2);

-- name: unshield
UPDATE early_paths e SET expires_at = least(expires_at, catalogue_now())
FROM unnest($1::bigint[], $2::bigint[]) spent (file, incarnation) WHERE (e.file, e.incarnation) = (spent.file, spent.incarnation);

-- name: note_compared
UPDATE early_paths e SET compared = new.compared, equal = new.equal, due = least(due, catalogue_now() + '1s')
FROM unnest($1::bigint[], $2::bigint[], $3::bigint[], $4::bool[]) new (file, incarnation, compared, equal)
WHERE (e.file, e.incarnation) = (new.file, new.incarnation);

-- name: namesakes
SELECT id FROM unnest($1::text[], $2::text[]) wanted (scope, name), did_named(wanted.scope, wanted.name)
WHERE kind = 'file';

-- name: take_due
-- Each is put off at once, by a quarter of its age.
UPDATE early_paths SET due = catalogue_now() + least(greatest((catalogue_now() - expires_at + $2::interval) / 4, '10s'), '1h')
WHERE (file, incarnation) IN (
    SELECT file, incarnation FROM early_paths WHERE due <= catalogue_now() ORDER BY due LIMIT $1 FOR UPDATE SKIP LOCKED)
RETURNING *;

-- name: forget
-- A look makes the next one due within an hour. So these had expired when their look began.
DELETE FROM early_paths e USING unnest($1::bigint[], $2::bigint[], $3::timestamptz[]) seen (file, incarnation, due)
WHERE (e.file, e.incarnation) = (seen.file, seen.incarnation) AND seen.due - e.expires_at >= CASE WHEN signed THEN interval '1h' ELSE '0' END;

-- name: note_sizes
UPDATE early_paths e SET bytes = new.bytes FROM unnest($1::bigint[], $2::bigint[], $3::bigint[]) new (file, incarnation, bytes)
WHERE (e.file, e.incarnation) = (new.file, new.incarnation) AND e.bytes <> new.bytes;

-- name: written
SELECT store, sum(bytes)::bigint FROM (
    SELECT store, bytes FROM early_paths WHERE account = $1 AND bytes > 0 AND NOT equal
    UNION ALL SELECT store, bytes FROM unregistered_elsewhere WHERE account = $1) written
GROUP BY store;

-- name: written_here
SELECT store, sum(bytes)::bigint FROM early_paths WHERE account = $1 AND bytes > 0 AND NOT equal GROUP BY store;

-- name: any_elsewhere
SELECT EXISTS (SELECT FROM unregistered_elsewhere WHERE account = $1);

-- name: known_apart_from
-- Of every account: what lies here, and what is heard of cells other than that one.
SELECT account, store, sum(bytes)::bigint FROM (
    SELECT account, store, bytes FROM early_paths WHERE account IS NOT NULL AND bytes > 0 AND NOT equal
    UNION ALL SELECT account, store, bytes FROM unregistered_elsewhere WHERE cell <> $1) written
GROUP BY 1, 2 ORDER BY 1, 2;

-- name: hear
WITH told AS (SELECT * FROM unnest($2::int[], $3::int[], $4::bigint[]) told (account, store, bytes)),
gone AS (
    DELETE FROM unregistered_elsewhere e
    WHERE cell = $1 AND (account, store) NOT IN (SELECT account, store FROM told))
INSERT INTO unregistered_elsewhere
SELECT account, store, $1, bytes FROM told
EXCEPT SELECT * FROM unregistered_elsewhere WHERE cell = $1
ON CONFLICT (account, store, cell) DO UPDATE SET bytes = excluded.bytes;

-- name: page
SELECT * FROM early_paths WHERE account = $1 AND bytes > 0 AND NOT equal AND (file, incarnation) > ($2, $3)
ORDER BY file, incarnation LIMIT $4;

-- name: give_up
DELETE FROM early_paths e USING unnest($1::bigint[], $2::bigint[], $3::int[]) given (file, incarnation, account)
WHERE (e.file, e.incarnation) = (given.file, given.incarnation) AND (given.account IS NULL OR e.account = given.account)
RETURNING e.*;
