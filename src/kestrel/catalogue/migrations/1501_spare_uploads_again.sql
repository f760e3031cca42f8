-- Migration 0172 left out the copies that have an open upload beside them. It had nothing to count in a catalogue
-- that was founded with it.
DO $$ BEGIN
    IF (SELECT count(DISTINCT applied_at) FROM migrations WHERE name < '0173') = 1 THEN
        RETURN;
    END IF;
    DELETE FROM counters WHERE kind = 'spare';
    INSERT INTO counters (kind, subject, part, files, bytes, shard)
    SELECT 'spare', owner, r.store, count(*), sum(bytes), 0
    FROM (SELECT DISTINCT file, store FROM replicas
          WHERE keep_until IS NOT NULL AND state NOT IN ('bad', 'leftover', 'deleting')) r JOIN dids ON id = file,
        LATERAL (SELECT ARRAY(SELECT store FROM locks WHERE file = r.file) AS locked,
                     ARRAY(SELECT store FROM replicas WHERE file = r.file AND state = 'available') AS present OFFSET 0) l
    WHERE r.store = ANY(present) AND r.store <> ALL(locked) AND locked && present
    GROUP BY owner, r.store;
END $$;
