-- In cell 0: the cells whose adopted contents all have rows in `path_cells`, since that era began.
CREATE TABLE entered_contents (cell integer PRIMARY KEY, era text NOT NULL);

DO $$ BEGIN
    IF (SELECT id FROM this_cell) > 0 THEN
        ALTER TABLE entered_contents ADD CONSTRAINT in_cell_0 CHECK (false);
    END IF;
END $$;
