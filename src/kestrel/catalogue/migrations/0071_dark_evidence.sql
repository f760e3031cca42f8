-- `shows_until` is when the newest replica that it lists was verified, of those that Kestrel wrote.
ALTER TABLE dumps ADD shows_until timestamptz, ADD failures integer NOT NULL DEFAULT 0, ADD failure text;

-- Such a time cannot be read back, and held up all later dumps of its store.
WITH refused AS (
    UPDATE dumps SET state = 'refused', earliest = NULL, latest = NULL, note = 'Its time is before the year 2000.'
    WHERE earliest < '2000-01-01 UTC' AND state <> 'judged' RETURNING id)
DELETE FROM dump_parts WHERE dump IN (SELECT id FROM refused);

ALTER TABLE dark_files
    ADD unseen boolean NOT NULL DEFAULT false,  -- The newest dump lacks it, so it must be seen twice afresh.
    ADD one_list boolean NOT NULL DEFAULT false;  -- Nothing shows that its second dump is another list than its first.
UPDATE dark_files SET one_list = true, state = CASE state WHEN 'condemned' THEN 'confirmed' ELSE state END
WHERE second_dump IS NOT NULL AND approved_at IS NULL AND state < 'deleting';

-- A path of the site's may be a link to any other, so such replicas must be found by their content.
ALTER TABLE claimed_paths ADD bytes bigint, ADD adler32 bigint;
UPDATE claimed_paths c SET bytes = f.bytes, adler32 = f.adler32 FROM dids f WHERE f.id = c.file;
CREATE INDEX claimed_paths_by_content ON claimed_paths (bytes, adler32, store) WHERE bytes IS NOT NULL;
