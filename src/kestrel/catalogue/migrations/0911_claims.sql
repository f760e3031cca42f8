ALTER TABLE workers ADD COLUMN claims double precision NOT NULL DEFAULT 0;
