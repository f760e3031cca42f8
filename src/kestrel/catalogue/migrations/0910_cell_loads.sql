-- In cell 0: what each cell last said of its births and its size, as a `Load`. It only guides where names are born.
CREATE TABLE cell_loads (cell integer PRIMARY KEY, seen_at timestamptz NOT NULL, load jsonb NOT NULL) WITH (fillfactor = 50);

DO $$ BEGIN
    IF (SELECT id FROM this_cell) > 0 THEN
        ALTER TABLE cell_loads ADD CONSTRAINT in_cell_0 CHECK (false);
    END IF;
END $$;
