-- A failed upload takes no room at its store, even if its file has a good copy elsewhere.
WITH unwritten AS (
    SELECT store, count(*) AS files, sum(bytes) AS bytes FROM replicas r JOIN dids f ON id = file
    WHERE r.state IN ('bad', 'leftover', 'deleting') AND coalesce(read_at, verified_at) IS NULL
        AND f.state IN ('registered', 'erased')
    GROUP BY store)
INSERT INTO counters AS c (kind, subject, part, files, bytes, shard)
SELECT 'stored', store, part, sign * files, sign * bytes, 0 FROM unwritten, (VALUES (2, -1), (3, 1)) moved (part, sign)
ON CONFLICT (kind, subject, part, shard) DO UPDATE SET files = c.files + excluded.files, bytes = c.bytes + excluded.bytes;

-- How many rules the drain has pointed elsewhere. Another drain that has looked meanwhile must look again.
ALTER TABLE drains ADD redirects bigint NOT NULL DEFAULT 0;
