-- How many workers in a row have ended while they held the task.
ALTER TABLE tasks ADD deaths smallint NOT NULL DEFAULT 0;
