ALTER TABLE machines ADD release text, ADD release_at timestamptz;
