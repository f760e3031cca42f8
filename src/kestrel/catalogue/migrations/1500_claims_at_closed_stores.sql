-- A claim heeds no switch, so it does not matter what a backup has closed.
DROP FUNCTION number_switch CASCADE;
ALTER TABLE stores DROP last_opened, DROP first_closed;
UPDATE grid_changes SET becomes = becomes - 'last_opened' - 'first_closed' WHERE relation = 'stores';
