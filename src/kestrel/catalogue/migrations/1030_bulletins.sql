-- In cell 0: what each other cell's steward last passed on to the API processes, as a `Bulletin`.
CREATE TABLE bulletins (cell integer PRIMARY KEY, posted_at timestamptz NOT NULL, news bytea NOT NULL) WITH (fillfactor = 20);

ALTER TABLE workers ADD COLUMN led jsonb NOT NULL DEFAULT '{}';

DO $$ BEGIN
    IF (SELECT id FROM this_cell) > 0 THEN
        ALTER TABLE bulletins ADD CONSTRAINT in_cell_0 CHECK (false);
    END IF;
END $$;
