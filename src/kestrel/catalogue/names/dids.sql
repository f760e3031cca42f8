-- name: find
SELECT d.id, d.scope, d.name, d.kind, d.owner, (SELECT account FROM scopes WHERE name = d.scope), c.open, c.monotonic
FROM unnest($1::text[], $2::text[]) wanted (scope, name) CROSS JOIN live_named(wanted.scope, wanted.name) d LEFT JOIN collections c ON c.id = d.id;

-- name: scope_owners
SELECT name, account FROM scopes WHERE name = ANY($1::text[]);

-- name: steady
SELECT * FROM steady_names($1, $2, $3, $4);
