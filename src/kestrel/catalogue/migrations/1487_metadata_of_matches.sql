ALTER TABLE matches ADD seen jsonb;
ALTER TABLE matches ALTER seen SET DEFAULT '[]';
