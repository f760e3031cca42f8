ALTER TABLE stores ADD marked_at text[] NOT NULL DEFAULT '{}';  -- The marker's URLs at data servers that have had it.
