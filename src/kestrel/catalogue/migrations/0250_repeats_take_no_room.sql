-- An upload that is open beside a verified copy takes no room, neither for itself nor for a copy.
WITH placed AS MATERIALIZED (
    SELECT file, store, r.state::text, keep_until, coalesce(read_at, verified_at) IS NOT NULL AS written, bytes
    FROM replicas r JOIN dids ON id = file WHERE file IN (SELECT file FROM replicas WHERE state = 'uploading')),
repeats AS (
    SELECT file, store, bytes FROM placed WHERE state = 'uploading'
    INTERSECT SELECT file, store, bytes FROM placed WHERE state IN ('available', 'archiving')),
changes (store, part, files, bytes) AS (
    SELECT store, part, sign, sign * bytes FROM repeats, (VALUES (1, -1), (3, 1)) moved (part, sign)
    UNION ALL SELECT store, 4, -1, -bytes FROM (
        TABLE repeats
        EXCEPT SELECT file, store, bytes FROM placed WHERE state = 'leftover' AND keep_until IS NOT NULL AND written) open)
INSERT INTO counters AS c (kind, subject, part, files, bytes, shard)
SELECT 'stored', store, part, sum(files), sum(bytes), 0 FROM changes GROUP BY store, part
ON CONFLICT (kind, subject, part, shard) DO UPDATE SET files = c.files + excluded.files, bytes = c.bytes + excluded.bytes;
