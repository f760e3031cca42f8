-- A path with a negative incarnation ends with its file's name.

CREATE FUNCTION tag_in_path(path text) RETURNS text LANGUAGE sql IMMUTABLE
RETURN coalesce(substring(path FROM '\.[0-9a-f]{1,15}-[0-7][0-9a-f]{15}$'), (
    SELECT part[1] FROM regexp_match(split_part(path, '/', -1), '^([0-9a-f]{1,15}-[89a-f][0-9a-f]{15}-([1-9][0-9]{0,2})\.)(.*)$') part
    WHERE length(part[3]) = part[2]::int));

CREATE OR REPLACE FUNCTION suffix_if_own(path text, file_name text) RETURNS text LANGUAGE sql IMMUTABLE
RETURN (SELECT CASE WHEN split_part(path, '/', -1) = replace(CASE WHEN tag LIKE '.%' THEN left(file_name, 200) || tag
        ELSE tag || left(file_name, 200) || right(substr(file_name, 201), 8) END, '/', '~') THEN tag ELSE '' END
    FROM tag_in_path(path) tag);

DROP INDEX dark_files_name;
CREATE OR REPLACE FUNCTION name_in_path(path text) RETURNS text LANGUAGE sql IMMUTABLE
RETURN (SELECT left(CASE WHEN tag LIKE '.%' THEN left(part, -length(tag)) ELSE substr(part, length(tag) + 1) END, 200)
    FROM split_part(path, '/', -1) part, coalesce(tag_in_path(path), '') tag);
SELECT index_later('dark_files_name', 'dark_files', '(name_in_path(path))');
