-- The file had no listed copy then, so the write was not a needless repeat.
ALTER TABLE signed_uploads ADD COLUMN unlisted boolean NOT NULL DEFAULT false;
