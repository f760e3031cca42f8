-- A walk of a wide container takes its members in pages. This is the last of those that it has taken.
ALTER TABLE pending ADD after_child bigint NOT NULL DEFAULT 0;

-- Set if the rule was too large to place again at once, so that its datasets are judged as the evaluator meets them.
-- It is 'moving' until the placements that no walk meets have been dropped, and then 'moved'.
ALTER TABLE rules ADD in_parts text;
