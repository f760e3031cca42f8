ALTER TABLE stores ADD sync text CHECK (sync IN ('trusted', 'off')),
    ADD syncs_on_request boolean NOT NULL DEFAULT false, ADD sync_problem text;
-- For the cells that have yet to take these changes.
UPDATE grid_changes SET becomes = becomes || '{"syncs_on_request": false}' WHERE relation = 'stores';
