-- Each gives a sum of hashes for each range of 2^$1 ids. Its key is that of the pages of its name in differences.sql.

-- name: names
SELECT id >> $1::int, sum(hashtextextended(scope || ':' || name, id) # (state::text = 'abandoned')::int) FROM all_dids GROUP BY 1;

-- name: names_in
SELECT id, hashtextextended(scope || ':' || name, id) FROM dids_between($1, $2);

-- name: older_rules
SELECT id >> $1::int, sum(uuid_hash_extended(uuid, id)) FROM rules WHERE NOT ended GROUP BY 1;

-- name: closed
SELECT id >> $1::int, sum(hashint8extended(0, id)) FROM collections WHERE NOT open GROUP BY 1;

-- name: erased
SELECT id >> $1::int, sum(hashint8extended(0, id)) FROM all_erased GROUP BY 1;

-- name: unarrived
SELECT id >> $1::int, count(*) FROM provisional_dids GROUP BY 1;

-- name: metadata
-- What is packed in only one of the two differs, and is compared key by key.
SELECT id >> $1::int, sum(hash) FROM (
    SELECT did, hashtextextended(key || '=' || value::text, did) FROM metadata
    UNION ALL SELECT block << 6, hashtextextended(key || '=' || encode(places, 'hex') || vals::text, block) FROM metadata_blocks
) each (id, hash) GROUP BY 1;

-- name: contents
SELECT dataset >> $1::int, sum(hashint8extended(dataset, file)) FROM all_contents GROUP BY 1;

-- name: links
SELECT parent >> $1::int, sum(hashint8extended(parent, child)) FROM links GROUP BY 1;
