-- The suffix of a path that has the name which Kestrel would give this file, as after a restore. Otherwise empty.
CREATE FUNCTION suffix_if_own(path text, file_name text) RETURNS text LANGUAGE sql IMMUTABLE AS $$
    SELECT CASE WHEN split_part(path, '/', -1) = replace(left(file_name, 200), '/', '~') || suffix THEN suffix ELSE '' END
    FROM substring(path FROM '\.[0-9a-f]{1,15}-[0-7][0-9a-f]{15}$') suffix
$$;

-- Two paths that Kestrel wrote are no links to each other, so the search for links passes over them, however many.
ALTER TABLE claimed_paths ADD own_suffix text NOT NULL DEFAULT '';
UPDATE claimed_paths c SET own_suffix = suffix_if_own(n.path, f.name) FROM replica_notes n JOIN dids f ON f.id = n.file
WHERE c.file = n.file AND c.key = md5(n.path)::uuid AND suffix_if_own(n.path, f.name) <> '';
CREATE INDEX claimed_paths_by_suffix ON claimed_paths (own_suffix, bytes, adler32, store) WHERE bytes IS NOT NULL;
