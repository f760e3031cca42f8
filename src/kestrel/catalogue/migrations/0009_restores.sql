-- Restores, and a second look at dark files once a file is lost.

CREATE TABLE restores (
    replaced text PRIMARY KEY,  -- The database that was the catalogue until then.
    at       timestamptz NOT NULL DEFAULT now(),
    since    timestamptz NOT NULL,  -- The backup has all that is older.
    compared boolean NOT NULL DEFAULT false  -- Until then, deletion cannot be resumed.
);

ALTER TABLE losses ADD sought boolean NOT NULL DEFAULT false;  -- Among the dark files.
CREATE INDEX losses_unsought ON losses (id) WHERE outcome = 'lost' AND NOT sought;

-- The last part of a path, without the suffix that Kestrel gives to the paths that it writes.
CREATE FUNCTION name_in_path(path text) RETURNS text LANGUAGE sql IMMUTABLE
RETURN left(regexp_replace(split_part(path, '/', -1), '\.[0-9a-f]{1,15}-[0-7][0-9a-f]{15}$', ''), 200);

CREATE INDEX dark_files_name ON dark_files (name_in_path(path));
