ALTER TABLE restores ADD COLUMN first_serial bigint;
