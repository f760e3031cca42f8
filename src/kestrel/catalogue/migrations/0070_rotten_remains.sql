-- The last reading that found no good bytes, and the size, checksum and date that the store gave then.
ALTER TABLE absences ADD read_at timestamptz, ADD rotten_as text;
