-- A replica is checked again once it has settled.
ALTER TYPE task_job ADD VALUE 'recheck';
