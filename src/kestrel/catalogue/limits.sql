-- name: set
INSERT INTO limits AS l SELECT * FROM unnest($1::int[], $2::text[], $3::bigint[])
ON CONFLICT (account, expression) DO UPDATE SET bytes = excluded.bytes WHERE l.bytes IS DISTINCT FROM excluded.bytes
RETURNING account, expression, bytes;

-- name: remove
DELETE FROM limits WHERE account = $1 AND expression = $2 RETURNING true;
