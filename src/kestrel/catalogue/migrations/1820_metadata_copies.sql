CREATE TABLE metadata_copies (did bigint PRIMARY KEY, metadata jsonb NOT NULL);

CREATE VIEW known_metadata AS
SELECT did, metadata, sha256(convert_to(metadata::text, 'UTF8')) AS digest FROM (
    SELECT id AS did, CASE WHEN id >> 48 = (SELECT id FROM this_cell)
        THEN (SELECT coalesce(jsonb_object_agg(key, value), '{}') FROM metadata WHERE did = c.id)
        ELSE (SELECT metadata FROM metadata_copies WHERE did = c.id) END AS metadata
    FROM collections c) known
WHERE metadata IS NOT NULL;

INSERT INTO owed_to_parts SELECT DISTINCT collection FROM parts WHERE EXISTS (SELECT FROM metadata WHERE did = collection)
ON CONFLICT DO NOTHING;
