-- A store that is too busy for one mover has helpers. With n movers in all, a file goes to number (id % n), where the
-- holder is number 0. The load is then the holder's own.
ALTER TABLE leases ADD COLUMN helpers bigint[] NOT NULL DEFAULT '{}';
