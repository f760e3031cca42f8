ALTER TABLE recall_turns
    ADD COLUMN advanced_at timestamptz,  -- When it last gained a file. Until then, when the line last moved before its grant.
    ADD COLUMN cells integer[] NOT NULL DEFAULT '{}';  -- In which it lacked files at the last look.
