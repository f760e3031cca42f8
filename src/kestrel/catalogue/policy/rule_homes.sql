-- name: stated
-- Of a rule from the first release, `stated_rules` may know nothing, or only its id.
SELECT asked, coalesce(did, (SELECT did FROM rules WHERE uuid = asked)), digest
FROM unnest($1::uuid[]) asked, LATERAL (
    SELECT did, digest FROM stated_rules WHERE uuid = asked
    UNION ALL SELECT did, NULL FROM rules WHERE uuid = asked LIMIT 1) found;

-- name: refer
-- An undo states a rule again under its id.
INSERT INTO stated_rules AS old (uuid, did) SELECT * FROM unnest($1::uuid[], $2::bigint[])
ON CONFLICT (uuid) DO UPDATE SET did = excluded.did WHERE old.did >> 48 = excluded.did >> 48 RETURNING uuid;
