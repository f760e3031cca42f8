-- name: find
SELECT d.id, d.scope, d.name, d.kind, d.owner, (SELECT account FROM scopes WHERE name = d.scope), c.open, c.monotonic
FROM unnest($1::text[], $2::text[]) wanted (scope, name)
JOIN names d USING (scope, name) LEFT JOIN collections c ON c.id = d.id;

-- name: scope_owners
SELECT name, account FROM scopes WHERE name = ANY($1::text[]);

-- name: steady
-- Takes the gate $3 of each collection, in the order and by the keys of `Tx.lock`, and returns their ids.
SELECT ARRAY(SELECT id FROM (
    SELECT id, (id & 2147483647)::int AS key FROM unnest($1::text[], $2::text[]) wanted (scope, name)
    JOIN names USING (scope, name) WHERE kind::text <> 'file' ORDER BY key OFFSET 0) found
WHERE (CASE WHEN $4 THEN pg_advisory_xact_lock($3::int, key) ELSE pg_advisory_xact_lock_shared($3, key) END)::text = '');
