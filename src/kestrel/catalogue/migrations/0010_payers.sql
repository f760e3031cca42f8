-- Every byte has a payer from the start of its upload.

-- A value that is added to an enum cannot be used in the same transaction, so the type is made anew.
DROP VIEW totals;
ALTER TYPE counter_kind RENAME TO former_counter_kind;
DO $$ BEGIN
    EXECUTE format('CREATE TYPE counter_kind AS ENUM (%s, ''fresh'')', (
        SELECT string_agg(quote_literal(enumlabel), ', ' ORDER BY enumsortorder) FROM pg_enum
        WHERE enumtypid = 'former_counter_kind'::regtype));
END $$;
ALTER TABLE counters ALTER kind TYPE counter_kind USING kind::text::counter_kind;
DROP TYPE former_counter_kind;

CREATE VIEW totals AS
SELECT kind, subject, part, sum(files)::bigint AS files, sum(bytes)::bigint AS bytes FROM counters GROUP BY 1, 2, 3;

DELETE FROM counters WHERE kind = 'held' OR (kind = 'charged' AND part = 1);

WITH held AS MATERIALIZED (
    SELECT DISTINCT ON (file) file, store FROM replicas r
    WHERE state = 'available' AND NOT EXISTS (SELECT FROM locks l WHERE l.file = r.file AND l.store > 0)
    ORDER BY file, keep_until IS NULL, store),
fresh AS (
    SELECT file, store FROM replicas r
    WHERE keep_until IS NOT NULL AND state NOT IN ('bad', 'leftover', 'deleting')
        AND NOT EXISTS (SELECT FROM locks l WHERE (l.file, l.store) = (r.file, r.store))
    EXCEPT TABLE held),
unlocked AS (
    SELECT u.kind, u.part, owner, store, count(*) AS files, sum(bytes) AS bytes
    FROM (SELECT *, 'held' AS kind, 1 AS part FROM held UNION ALL SELECT *, 'fresh', 2 FROM fresh) u JOIN dids ON id = file
    GROUP BY 1, 2, 3, 4),
unpaid AS (
    SELECT store, 1 AS was, count(*) - 1 AS files, (count(*) - 1) * bytes AS bytes
    FROM replicas r JOIN dids ON id = file WHERE r.state = 'uploading' GROUP BY file, store, dids.bytes
    UNION ALL SELECT store, 2, 1, bytes FROM replicas r JOIN dids f ON id = file
    WHERE r.state IN ('bad', 'leftover', 'deleting') AND f.state IN ('provisional', 'abandoned')),
changes (kind, subject, part, files, bytes) AS (
    SELECT kind, owner, store, files, bytes FROM unlocked
    UNION ALL SELECT 'charged', owner, part, files, bytes FROM unlocked
    UNION ALL SELECT 'stored', store, was, -files, -bytes FROM unpaid
    UNION ALL SELECT 'stored', store, 3, files, bytes FROM unpaid)
INSERT INTO counters AS c (kind, subject, part, files, bytes, shard)
SELECT kind::counter_kind, subject, part, sum(files), sum(bytes), 0 FROM changes GROUP BY 1, 2, 3
ON CONFLICT (kind, subject, part, shard) DO UPDATE SET files = c.files + excluded.files, bytes = c.bytes + excluded.bytes;

-- It raises, and so needs no answer and can travel with a transaction's other writes.
DROP FUNCTION keep_grid;
CREATE FUNCTION keep_grid(bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_advisory_xact_lock_shared(0, 3);
    IF NOT EXISTS (SELECT FROM grid_version WHERE version = $1) THEN
        RAISE serialization_failure USING MESSAGE = 'the stores or the limits changed meanwhile';
    END IF;
END $$;

-- What was asked under each id, so that only that same request counts as a repeat. Unknown for earlier rules.
ALTER TABLE stated_rules ADD did bigint, ADD digest bigint;

-- Which files a reservation is for: those that had joined in this snapshot, or in that transaction. NULL for any.
ALTER TABLE reservations ADD counted pg_snapshot, ADD made_by xid8 NOT NULL DEFAULT pg_current_xact_id();

-- The transaction that wrote a row with this xmin, if it is from `since` up to `upto`. Otherwise 0.
CREATE FUNCTION recent_writer(xmin xid, since bigint, upto bigint) RETURNS bigint LANGUAGE sql STABLE
RETURN coalesce(nullif(least(since + ((xmin::text::bigint - since) & 4294967295), upto), upto), 0);

-- The account that pays for a file's last copy in its owner's place, since only its dataset keeps the file.
ALTER TABLE dids ADD keeper integer;
CREATE INDEX dids_keeper ON dids (keeper, id) WHERE keeper IS NOT NULL;

-- Files whose keeper may have changed.
CREATE TABLE keeper_doubts (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, file bigint NOT NULL)
WITH (autovacuum_vacuum_cost_delay = 0,
    autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 1000, vacuum_truncate = false);

-- An erasure is called off in many ways, and this misses none.
CREATE FUNCTION doubt_keeper() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO keeper_doubts (file) VALUES (OLD.did);
    RETURN NULL;
END $$;
CREATE TRIGGER waits AFTER UPDATE ON erasures FOR EACH ROW
WHEN ((OLD.stage = 'waiting') <> (NEW.stage = 'waiting')) EXECUTE FUNCTION doubt_keeper();
CREATE TRIGGER called_off AFTER DELETE ON erasures FOR EACH ROW WHEN (OLD.stage = 'waiting') EXECUTE FUNCTION doubt_keeper();

INSERT INTO keeper_doubts (file)
SELECT did FROM erasures WHERE stage = 'waiting'
UNION SELECT file FROM contents JOIN dids f ON f.id = file JOIN dids d ON d.id = dataset
GROUP BY file HAVING bool_and(f.owner <> d.owner);
