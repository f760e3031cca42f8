-- Each attribute and limit as an import last found it in Rucio, so that a repeat can tell which side has changed it.
CREATE TABLE imported_values (thing text PRIMARY KEY, value text NOT NULL);
