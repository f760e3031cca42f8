ALTER TABLE stores ADD unmarked text[] NOT NULL DEFAULT '{}';  -- The marker's URLs at data servers that lack it now.
