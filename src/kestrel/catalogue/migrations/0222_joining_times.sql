-- When a membership began, so that a file's history leaves out the rules that had ended by then. NULL is unknown.
ALTER TABLE contents ADD joined_at timestamptz, ALTER joined_at SET DEFAULT now();
ALTER TABLE links ADD joined_at timestamptz, ALTER joined_at SET DEFAULT now();
ALTER TABLE former_parents ADD joined_at timestamptz;

CREATE OR REPLACE FUNCTION note_former_datasets() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO former_parents (child, parent, joined_at) SELECT file, dataset, joined_at FROM ended;
    RETURN NULL;
END $$;

CREATE OR REPLACE FUNCTION note_former_containers() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO former_parents (child, parent, joined_at) SELECT child, parent, joined_at FROM ended;
    RETURN NULL;
END $$;
