-- An older rule gets its number when it is next placed.
ALTER TABLE rules ADD tapes smallint;

-- The rules for which a tape stands in for a disk. They are placed again at doubling intervals.
CREATE TABLE extra_tapes (
    rule  bigint PRIMARY KEY,
    since timestamptz NOT NULL DEFAULT catalogue_now(),
    due   timestamptz NOT NULL,
    seen  boolean NOT NULL DEFAULT true  -- Since the rule was last placed.
);
CREATE INDEX extra_tapes_due ON extra_tapes (due);
