-- The latest movers that found a copy of this task's cut short, and its result never recorded.
ALTER TABLE tasks ADD found_cut_by bigint[];
