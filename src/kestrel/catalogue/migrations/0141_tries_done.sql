-- What earlier tries of a call have committed, so that a later one does not do it again.
ALTER TABLE tries
    ADD done boolean NOT NULL DEFAULT false,
    ADD reached bigint NOT NULL DEFAULT 0;  -- For a call that works in pages, the last id that it has dealt with.
