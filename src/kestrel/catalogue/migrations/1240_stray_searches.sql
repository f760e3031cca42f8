-- How far each `kestrel check` has compared this cell with the directory, as a `Search`. The auditor takes it further.
CREATE TABLE stray_searches (id uuid PRIMARY KEY, wanted_at timestamptz NOT NULL, pages bigint NOT NULL, search bytea NOT NULL);
