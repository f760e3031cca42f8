-- The readers at a store's site, and what their last trials found.
ALTER TABLE stores ADD readers text[], ADD reader_tests jsonb;
