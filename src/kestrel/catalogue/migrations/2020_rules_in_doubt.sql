-- Up to 0.4, every one-copy rule that came with its collection was taken for an upload's. 1880 freed those that the
-- history shows to be none. A doubt must keep the data too, so now the history must show the upload.
-- It is trimmed from its old end, so the newest files tell. Only those at the home can be read from here.
-- A file that is older than the collection was not uploaded for its rule.
CREATE FUNCTION pg_temp.shows_upload(collection bigint, store_name text) RETURNS boolean LANGUAGE sql AS $$
    SELECT EXISTS (
        SELECT FROM (SELECT file FROM contents WHERE dataset = collection ORDER BY dataset DESC, file DESC LIMIT 3) newest,
            events_of(file) e
        WHERE (SELECT created_at FROM dids WHERE id = file) >= (SELECT created_at FROM dids WHERE id = collection)
            AND e.kind IN ('replica.written', 'replica.uploaded', 'replica.registered')
            AND e.store = (SELECT id FROM stores WHERE name = store_name))
$$;

UPDATE rules r SET awaits_upload = true FROM dids d
WHERE r.by_upload AND NOT r.awaits_upload AND NOT r.ended AND r.did >> 48 = (SELECT id FROM this_cell)
    AND d.id = r.did AND d.kind <> 'file' AND d.created_at = r.created_at
    AND NOT pg_temp.shows_upload(d.id, r.clauses -> 0 ->> 'expression');

-- An ended rule no longer says how it came. A "delete after" that has ended one in doubt should have waited for it.
-- With no giver it lapses, and the rule comes back.
WITH doubted AS MATERIALIZED (
    SELECT did, array_agg(one -> 'uuid') AS rules FROM erasures x JOIN dids d ON d.id = did, jsonb_array_elements(ended) one
    WHERE x.cause = 'delete after' AND x.stage::text <> 'final' AND did >> 48 = (SELECT id FROM this_cell) AND d.kind <> 'file'
        AND one @> '{"by_upload": true}' AND NOT pg_temp.shows_upload(did, one #>> '{terms,clauses,0,expression}')
    GROUP BY did),
marked AS (
    UPDATE erasures x SET giver = 0, ended = (
        SELECT jsonb_agg(CASE WHEN one -> 'uuid' = ANY(rules) THEN one || '{"by_upload": false}' ELSE one END ORDER BY n)
        FROM jsonb_array_elements(ended) WITH ORDINALITY each (one, n))
    FROM doubted WHERE x.did = doubted.did RETURNING account)
INSERT INTO order_reviews (account) SELECT DISTINCT account FROM marked;

DROP FUNCTION pg_temp.shows_upload;
