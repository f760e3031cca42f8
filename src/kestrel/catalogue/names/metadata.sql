-- name: of
SELECT did, m.* FROM unnest($1::bigint[]) did, metadata_of(did) m;

-- name: of_keys
SELECT did, m.* FROM unnest($1::bigint[]) did, metadata_of(did) m WHERE key || '' IN (SELECT unnest($2::text[]));

-- name: put
INSERT INTO metadata (did, key, value)
SELECT did, key, value::jsonb FROM unnest($1::bigint[], $2::text[], $3::text[]) new (did, key, value)
ON CONFLICT (did, key) DO UPDATE SET value = excluded.value;

-- name: remove
-- $4 has those that were packed, and so have no row.
WITH gone AS (DELETE FROM metadata WHERE did = $1 AND key = ANY($2::text[]) RETURNING did, key)
INSERT INTO removed_keys SELECT did, key FROM gone WHERE $3 UNION SELECT $1, unnest($4::text[]) ON CONFLICT DO NOTHING;

-- name: removed
SELECT did, key FROM removed_keys WHERE did = ANY($1::bigint[]);

-- name: count
SELECT count(*) FROM metadata_of($1);

-- name: offer
INSERT INTO unmatched (did, anew, metadata)
SELECT id, $2, (SELECT coalesce(jsonb_object_agg(key, value), '{}') FROM metadata WHERE did = $1) FROM collections WHERE id = $1
RETURNING true;

-- name: in_use
SELECT wanted FROM unnest($1::text[]) wanted WHERE key_in_use(wanted);

-- name: some_keys
-- Steps through the index from one key to the next.
WITH RECURSIVE keys (key) AS (
    SELECT '' UNION ALL SELECT least((SELECT min(key) FROM metadata WHERE key > keys.key),
        (SELECT min(key) FROM metadata_blocks WHERE key > keys.key AND least_text IS NOT NULL))
    FROM keys WHERE key IS NOT NULL)
SELECT key FROM keys WHERE key <> '' LIMIT $1;
