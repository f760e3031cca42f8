-- A path that was signed for Rucio's client is kept by its file's name too, with the outcome of its check.
ALTER TABLE signed_uploads ADD did text, ADD deadline timestamptz, ADD outcome text,
    ADD answered boolean NOT NULL DEFAULT false;

-- No outcome is on record for the earlier ones, so their claims are judged by their file alone.
UPDATE signed_uploads s SET did = d.scope || ':' || d.name, deadline = catalogue_now(), outcome = 'passed', answered = true
FROM dids d WHERE d.id = s.file;
DELETE FROM signed_uploads WHERE did IS NULL;

ALTER TABLE signed_uploads ALTER did SET NOT NULL, ALTER deadline SET NOT NULL;
CREATE INDEX signed_uploads_name ON signed_uploads (did, store);
