-- name: of
SELECT did, key, value FROM metadata WHERE did = ANY($1::bigint[]);

-- name: put
INSERT INTO metadata (did, key, value)
SELECT did, key, value::jsonb FROM unnest($1::bigint[], $2::text[], $3::text[]) new (did, key, value)
ON CONFLICT (did, key) DO UPDATE SET value = excluded.value;

-- name: remove
DELETE FROM metadata WHERE did = $1 AND key = ANY($2::text[]);

-- name: count
SELECT count(*) FROM metadata WHERE did = $1;

-- name: offer
INSERT INTO unmatched (did, anew) SELECT id, $2 FROM collections WHERE id = $1 AND EXISTS (SELECT FROM subscriptions);
