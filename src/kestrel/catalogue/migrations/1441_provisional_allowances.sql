ALTER TABLE allowances ADD COLUMN provisional boolean NOT NULL DEFAULT false;
