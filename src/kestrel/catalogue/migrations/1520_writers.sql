-- A signed path is kept with the mark of the job that was given it. The earlier ones may be any job's.
ALTER TABLE signed_uploads ADD writer text;
