-- The collections with parts that a migration has changed. It can reach no other cell, so the steward sends them.
CREATE TABLE owed_to_parts (collection bigint PRIMARY KEY);
