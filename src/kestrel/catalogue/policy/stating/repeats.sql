-- name: earlier
-- For each request, the rule that it repeats or duplicates. The sum keeps the plan off the index of accounts, with
-- which each request would read all the rules of its account.
SELECT found.uuid, (SELECT (did, digest) FROM stated_rules WHERE uuid = found.uuid),
    (SELECT by_upload FROM rules WHERE uuid = found.uuid), (SELECT moves IS NOT NULL FROM rules WHERE uuid = found.uuid)
FROM unnest($1::uuid[], $2::bigint[], $3::int[], $4::text[]) WITH ORDINALITY new (uuid, did, account, clauses, n),
    LATERAL (SELECT coalesce(
        (SELECT uuid FROM stated_rules WHERE uuid = new.uuid),
        (SELECT uuid FROM rules WHERE uuid = new.uuid),
        (SELECT uuid FROM rules WHERE NOT ended
            AND (did, account + 0, md5(clauses::text)) = (new.did, new.account, md5(new.clauses::jsonb::text)))) AS uuid
        OFFSET 0) found
ORDER BY n;

-- name: twin
-- The sum keeps the plan off the index of accounts.
SELECT uuid FROM rules WHERE NOT ended AND id <> $1
    AND (did, account + 0, md5(clauses::text)) = ($2, $3, md5($4::text::jsonb::text));

-- name: reword
UPDATE rules SET clauses = $2::text::jsonb WHERE id = $1;
