-- name: collections
-- An erased one too keeps its name from a part of the other.
SELECT id, scope, name FROM collection_dids
WHERE kind <> 'file' AND (scope, name) > ($1, $2)
    AND CASE WHEN id >> 48 <> $3 THEN 'part' WHEN state = 'erased' THEN 'erased' ELSE 'live' END = $4
ORDER BY scope, name LIMIT $5;

-- name: rename
-- A cell of another history may have something else under that id.
UPDATE collection_dids d SET name = new.name FROM unnest($1::bigint[], $2::text[], $3::text[], $4::int[]) new (id, name, suffix, longest)
WHERE d.id = new.id AND d.kind <> 'file' AND d.name <> new.name AND left(d.name, longest - length(suffix)) || suffix = new.name;

-- name: live
SELECT (SELECT name FROM accounts WHERE id = owner) AS owner FROM live_did($1);

-- name: twins
-- Every character of a name sorts before the tilde.
SELECT id, name FROM collection_dids
WHERE kind <> 'file' AND state::text = 'registered' AND scope = $1 AND name BETWEEN $2 AND $2 || CASE WHEN length($2) < $3 THEN '' ELSE '~' END
    AND id >> 48 = $4 AND id <> $5;

-- name: disarm
UPDATE rules SET erases = false WHERE did = $1 AND erases AND NOT ended RETURNING id;
