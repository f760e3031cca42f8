-- The first of the readings that found it wrong while its store described it as in `rotten_as`.
ALTER TABLE absences ADD rotten_since timestamptz;
