-- The names of stores that are newer than the backup. A name stays until that store has been added and removed again.
ALTER TABLE restores ADD lacked_stores text[] NOT NULL DEFAULT '{}';
