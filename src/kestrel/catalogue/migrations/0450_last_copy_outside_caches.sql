-- The copy that stays when no rule wants any is now one outside a cache, if there is one. To tell which those are,
-- an unlocked copy that a cache does not keep has 'epoch' as its last use.

CREATE TEMPORARY TABLE given_up ON COMMIT DROP AS
SELECT r.file, r.incarnation, r.store FROM stores s, replicas_at(s.id, 0, 4611686018427387904) r
WHERE s.cache AND r.state = 'available'
    AND NOT EXISTS (SELECT FROM locks l WHERE (l.file, l.store) = (r.file, r.store) OFFSET 0);

INSERT INTO replica_notes AS n (file, incarnation, store, cached_at) SELECT *, 'epoch' FROM given_up
ON CONFLICT (file, incarnation) DO UPDATE SET cached_at = 'epoch' WHERE n.cached_at IS NULL;
UPDATE file_states SET noted = true WHERE file = ANY(ARRAY(SELECT file FROM given_up)) AND NOT noted;

-- The held bytes move to that copy. An upload that is not the held copy counts as fresh.
WITH chosen AS (
    SELECT f.bytes, f.owner, coalesce(f.keeper, f.owner) AS payer, r.store, r.keep_until IS NOT NULL AS upload,
        (r.old = 1)::int AS was, (r.new = 1)::int AS is_now
    FROM (SELECT DISTINCT file FROM replica_notes WHERE cached_at IS NOT NULL) n JOIN dids f ON f.id = n.file, LATERAL (
        SELECT store, keep_until, row_number() OVER (ORDER BY keep_until IS NULL, store) AS old,
            row_number() OVER (ORDER BY cached_at = 'epoch' NULLS FIRST, keep_until IS NULL, store) AS new
        FROM replicas WHERE file = n.file AND state = 'available') r
    WHERE NOT EXISTS (SELECT FROM locks WHERE file = n.file AND store > 0 OFFSET 0)),
moved (kind, subject, part, sign, bytes) AS (
    SELECT 'held', payer, store, is_now - was, bytes FROM chosen
    UNION ALL SELECT 'fresh', owner, store, was - is_now, bytes FROM chosen WHERE upload
    UNION ALL SELECT 'charged', owner, 2, was - is_now, bytes FROM chosen WHERE upload)
INSERT INTO counters AS c (kind, subject, part, files, bytes, shard)
SELECT kind::counter_kind, subject, part, sum(sign), sum(sign * bytes), 0 FROM moved WHERE sign <> 0 GROUP BY 1, 2, 3
ON CONFLICT (kind, subject, part, shard) DO UPDATE SET files = c.files + excluded.files, bytes = c.bytes + excluded.bytes;
