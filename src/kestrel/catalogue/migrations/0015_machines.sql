-- additive
-- What each process sees from its own machine, so that one machine's wrong view is outvoted.
ALTER TABLE workers
    ADD skew float8,  -- Seconds by which its machine's clock is ahead of the catalogue's.
    ADD sightings jsonb NOT NULL DEFAULT '{}';  -- By store, if any process doubts it: whether it answers this one.
