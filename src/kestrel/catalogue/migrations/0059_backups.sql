-- additive
-- The machines that back the catalogue up continuously, and how far each has come.
CREATE TABLE backups (
    writer  text PRIMARY KEY,
    folder  text NOT NULL,
    every   interval NOT NULL,
    since   timestamptz NOT NULL DEFAULT now(),
    reached timestamptz,  -- The last moment that can be restored.
    base_at timestamptz,
    error   text
);
