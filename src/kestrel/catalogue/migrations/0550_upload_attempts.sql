-- One record for each attempt to upload a file, in place of three tables and of states that were read from dates.

-- An `Attempt` of `model/attempts.py`, as JSON. It is text because the driver cannot read jsonb within a row.
ALTER TABLE replica_notes ADD attempt text;

ALTER TABLE early_paths
    ADD server text NOT NULL DEFAULT '',  -- At a cluster, the one data server for which its URLs are signed.
    ADD account integer,  -- For which it was signed for writing.
    ADD due timestamptz,  -- When it is next measured.
    ADD bytes bigint NOT NULL DEFAULT 0;  -- Seen there.
CREATE INDEX early_paths_due ON early_paths (due) WHERE due IS NOT NULL;
CREATE INDEX early_paths_written ON early_paths (account) WHERE bytes > 0;

-- The clients that have just listed their account's scopes, on a connection that they do not keep. See `api/rucio_repeats.py`.
CREATE TABLE scope_listings (client bytea PRIMARY KEY, until timestamptz NOT NULL);

-- Every unfinished replica is queued, so the files need not be walked.
CREATE TEMPORARY TABLE unfinished AS
SELECT file, incarnation, store, r.state::text, read_at, verified_at, keep_until, bytes, adler32, tape AND bytes > 0 AS to_tape,
    f.state::text = 'provisional' AS provisional
FROM replicas r JOIN dids f ON f.id = file JOIN stores s ON s.id = store
WHERE file = ANY(ARRAY(SELECT DISTINCT unnest(files) FROM tasks WHERE job IN ('upload', 'archive')));

-- An open upload is sealed by a copy, for which it took room. Its earlier tries stay leftovers.
INSERT INTO replica_notes AS n (file, incarnation, store, attempt)
SELECT file, incarnation, store, jsonb_build_object(
    'stage', CASE WHEN read_at IS NULL THEN 'open' ELSE 'pending' END,
    'client', incarnation,
    -- See `model.names.sealed`. It is not drawn, so that a backup from before this upgrade gives the same path.
    'final', ('x' || left(md5(incarnation::text), 10))::bit(40)::bigint << 20 | ((bytes::numeric * 4294967296 + adler32) % 1048573)::bigint,
    'seal', 'copy',
    'first', provisional AND attempts = 1,
    'evidence', CASE WHEN tried OR seen THEN 'seen' WHEN NOT seen THEN 'word' ELSE 'none' END,
    'restored', (file, incarnation) IN (TABLE restored_uploads))::text
FROM (
    SELECT *, count(*) FILTER (WHERE state = 'uploading' OR incarnation & 1048575 = 1048575) OVER (PARTITION BY file) AS attempts,
        bool_or(state = 'leftover' AND read_at IS NOT NULL AND incarnation & 1048575 <> 1048575)
            OVER (PARTITION BY file, store) AS tried
    FROM unfinished) u LEFT JOIN whole_uploads USING (file, incarnation)
WHERE state = 'uploading'
UNION ALL
SELECT file, incarnation, store, jsonb_build_object(
    'stage', 'settling', 'client', NULL, 'final', incarnation, 'seal', 'copy', 'evidence', 'seen')::text
FROM unfinished WHERE state = 'archiving' AND NOT to_tape
ON CONFLICT (file, incarnation) DO UPDATE SET attempt = excluded.attempt;

UPDATE file_states SET noted = true
WHERE NOT noted AND file IN (SELECT file FROM unfinished WHERE state = 'uploading' OR (state = 'archiving' AND NOT to_tape));

-- A settling upload is now a source for its rules' copies.
INSERT INTO tasks (job, store, urgency, rule, account, sources, files, bytes)
SELECT 'copy', l.store, 0, rule, account, sources, ARRAY[file], bytes
FROM (SELECT file, bytes, array_agg(store ORDER BY store) FILTER (WHERE state = 'archiving' AND NOT to_tape) AS sources,
          array_agg(store) FILTER (WHERE state = 'archiving') AS supplied
      FROM unfinished GROUP BY file, bytes HAVING NOT bool_or(state = 'available')) settling,
    LATERAL (SELECT * FROM locks WHERE file = settling.file OFFSET 0) l (of_file, rule, store, account, leaving)
WHERE sources IS NOT NULL AND l.store > 0 AND NOT leaving AND l.store <> ALL(supplied);

-- Every open attempt takes room, and the room for its copy is kept until that is verified.
WITH opened AS (
    SELECT store, bytes, count(*) FILTER (WHERE state = 'uploading') AS attempts,
        NOT bool_or(state IN ('available', 'archiving')) AS to_be_copied,
        bool_or(state = 'leftover' AND keep_until IS NOT NULL AND coalesce(read_at, verified_at) IS NOT NULL) AS copying
    FROM unfinished GROUP BY file, store, bytes HAVING bool_or(state = 'uploading')),
changes (store, part, files, bytes) AS (
    SELECT store, part, sign * (attempts - to_be_copied::int), bytes FROM opened, (VALUES (1, 1), (3, -1)) moved (part, sign)
    UNION ALL SELECT store, 4, 1, bytes FROM opened WHERE to_be_copied AND copying)
INSERT INTO counters AS c (kind, subject, part, files, bytes, shard)
SELECT 'stored', store, part, sum(files), sum(files * bytes), 0 FROM changes GROUP BY store, part
ON CONFLICT (kind, subject, part, shard) DO UPDATE SET files = c.files + excluded.files, bytes = c.bytes + excluded.bytes;

DROP TABLE unfinished, whole_uploads, restored_uploads, upgraded_uploads;
