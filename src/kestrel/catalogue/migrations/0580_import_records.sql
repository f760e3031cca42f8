-- An import changes only the accounts, stores and rules of which it has a record, in place of one mark for all.
-- Where there are values and there never was a mark, every import has kept its values.
INSERT INTO imported_values
SELECT thing, '' FROM (
    SELECT 'account ' || name FROM accounts
    UNION ALL SELECT 'store ' || name FROM stores
    UNION ALL SELECT 'rule ' || replace(uuid::text, '-', '') FROM rules) known (thing)
WHERE EXISTS (SELECT FROM imported_values) AND NOT EXISTS (SELECT FROM imported_values WHERE thing = 'unrecorded import')
ON CONFLICT DO NOTHING;

DELETE FROM imported_values WHERE thing = 'unrecorded import';
