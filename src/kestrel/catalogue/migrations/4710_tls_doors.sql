ALTER TABLE stores ADD tls_doors text[] NOT NULL DEFAULT '{}';
-- For the cells that have yet to take these changes.
UPDATE grid_changes SET becomes = becomes || '{"tls_doors": []}' WHERE relation = 'stores';
