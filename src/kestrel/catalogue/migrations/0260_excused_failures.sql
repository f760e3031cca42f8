-- Of a copy's age and attempts, the part for which its destination is not to blame.
ALTER TABLE tasks ADD excused interval NOT NULL DEFAULT '0', ADD excused_attempts integer NOT NULL DEFAULT 0;
-- Who failed the earlier tries is not known.
UPDATE tasks SET excused = due - since, excused_attempts = attempts WHERE attempts > 0 AND job = 'copy';
