ALTER TABLE accounts ADD COLUMN made_for text;
