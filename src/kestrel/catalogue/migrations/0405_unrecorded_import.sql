-- additive
-- Imports by 0.2 kept no values, and left only this setting, which a restore sets too.
INSERT INTO imported_values SELECT 'unrecorded import', 'maybe' FROM settings
WHERE key = 'deletion.restored_at' AND value <> 'never' AND NOT EXISTS (SELECT FROM imported_values);
