-- What was written of a file that is not yet listed takes room, and an open upload takes room for its copy too.
WITH placed AS MATERIALIZED (
    SELECT file, store, r.state::text, keep_until, coalesce(read_at, verified_at) IS NOT NULL AS written, bytes,
        f.state::text IN ('provisional', 'abandoned') AS unlisted
    FROM replicas r JOIN dids f ON id = file WHERE r.state IN ('uploading', 'bad', 'leftover', 'deleting')),
changes (store, part, files, bytes) AS (
    SELECT store, part, sign, sign * bytes FROM placed, (VALUES (3, -1), (2, 1)) moved (part, sign)
    WHERE state <> 'uploading' AND written AND unlisted
    UNION ALL SELECT store, 4, 1, bytes FROM (
        SELECT file, store, bytes FROM placed WHERE state = 'uploading'
        EXCEPT SELECT file, store, bytes FROM placed WHERE state = 'leftover' AND keep_until IS NOT NULL AND written) open)
INSERT INTO counters AS c (kind, subject, part, files, bytes, shard)
SELECT 'stored', store, part, sum(files), sum(bytes), 0 FROM changes GROUP BY store, part
ON CONFLICT (kind, subject, part, shard) DO UPDATE SET files = c.files + excluded.files, bytes = c.bytes + excluded.bytes;
