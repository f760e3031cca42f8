-- Counts the finished uploads of files that a rule keeps elsewhere.

-- A value that is added to an enum cannot be used in the same transaction, so the type is made anew.
DROP VIEW totals;
DROP INDEX counters_present_at;
ALTER TYPE counter_kind RENAME TO former_counter_kind;
DO $$ BEGIN
    EXECUTE format('CREATE TYPE counter_kind AS ENUM (%s, ''spare'')', (
        SELECT string_agg(quote_literal(enumlabel), ', ' ORDER BY enumsortorder) FROM pg_enum
        WHERE enumtypid = 'former_counter_kind'::regtype));
END $$;
ALTER TABLE counters ALTER kind TYPE counter_kind USING kind::text::counter_kind;
DROP TYPE former_counter_kind;

CREATE INDEX counters_present_at ON counters (part, subject) WHERE kind = 'present' AND part > 0;
CREATE VIEW totals AS
SELECT kind, subject, part, sum(files)::bigint AS files, sum(bytes)::bigint AS bytes FROM counters GROUP BY 1, 2, 3;

INSERT INTO counters (kind, subject, part, files, bytes, shard)
SELECT 'spare', owner, r.store, count(*), sum(bytes), 0 FROM replicas r JOIN dids ON id = file,
    LATERAL (SELECT ARRAY(SELECT store FROM locks WHERE file = r.file) AS locked OFFSET 0) l
WHERE r.state = 'available' AND keep_until IS NOT NULL AND r.store <> ALL(locked)
    AND locked && ARRAY(SELECT store FROM replicas WHERE file = r.file AND state = 'available')
GROUP BY owner, r.store;
