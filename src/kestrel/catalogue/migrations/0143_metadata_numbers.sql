-- A number is whatever a search takes for one, such as +1 or .5.
ALTER TABLE metadata ALTER number SET EXPRESSION AS (
    CASE WHEN value #>> '{}' ~ '^[-+]?([0-9]+\.?[0-9]*|\.[0-9]+)([eE][-+]?[0-9]{1,3})?$' THEN (value #>> '{}')::numeric END);
