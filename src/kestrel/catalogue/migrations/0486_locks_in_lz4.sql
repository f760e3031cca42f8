-- A popular file's locks are compressed whenever one changes, and the default method is slow. No row is rewritten.
DO $$
BEGIN
    ALTER TABLE file_states ALTER locks SET COMPRESSION lz4;
EXCEPTION WHEN feature_not_supported THEN NULL;
END $$;
