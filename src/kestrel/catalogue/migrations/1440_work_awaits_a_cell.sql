ALTER TABLE set_aside ADD COLUMN awaits integer;
