-- name: of
SELECT did, key, value FROM metadata WHERE did = ANY($1::bigint[]);

-- name: of_keys
SELECT did, key, value FROM metadata WHERE did = ANY($1::bigint[]) AND key || '' IN (SELECT unnest($2::text[]));

-- name: put
INSERT INTO metadata (did, key, value)
SELECT did, key, value::jsonb FROM unnest($1::bigint[], $2::text[], $3::text[]) new (did, key, value)
ON CONFLICT (did, key) DO UPDATE SET value = excluded.value;

-- name: remove
DELETE FROM metadata WHERE did = $1 AND key = ANY($2::text[]);

-- name: count
SELECT count(*) FROM metadata WHERE did = $1;

-- name: offer
INSERT INTO unmatched (did, anew, metadata)
SELECT id, $2, (SELECT coalesce(jsonb_object_agg(key, value), '{}') FROM metadata WHERE did = $1) FROM collections WHERE id = $1
RETURNING true;

-- name: in_use
SELECT wanted FROM unnest($1::text[]) wanted, LATERAL (SELECT FROM metadata WHERE key = wanted ORDER BY text LIMIT 1) m;

-- name: some_keys
-- Steps through the index from one key to the next.
WITH RECURSIVE keys (key) AS (
    SELECT min(key) FROM metadata
    UNION ALL SELECT (SELECT min(key) FROM metadata WHERE key > keys.key) FROM keys WHERE key IS NOT NULL)
SELECT key FROM keys WHERE key IS NOT NULL LIMIT $1;
