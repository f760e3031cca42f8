-- While a match waits: the values of the filter's keys each time that it was taken. Each is in a list, which is empty if
-- the key was not set. Earlier releases kept none.
ALTER TABLE matches ADD taken_as jsonb[] NOT NULL DEFAULT '{}';

-- A new filter left it out while it waited.
ALTER TABLE matches ADD dropped boolean NOT NULL DEFAULT false;
