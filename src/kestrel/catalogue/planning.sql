-- name: units
SELECT top, d.id, coalesce(content.files, 0)::bigint, coalesce(content.bytes, 0)::bigint,
    ARRAY(SELECT (part, sum(bytes)::bigint) FROM counters WHERE kind = 'present' AND subject = d.id
          GROUP BY part HAVING sum(files) > 0)
FROM unnest($1::bigint[]) top, beneath(top) b JOIN dids d ON d.id = b.did AND d.kind = 'dataset',
    LATERAL (SELECT sum(files) AS files, sum(bytes) AS bytes FROM counters WHERE kind = 'content' AND subject = d.id) content
UNION ALL
SELECT id, id, 1, bytes,
    ARRAY(SELECT (store, f.bytes) FROM replicas WHERE file = f.id AND state IN ('uploading', 'archiving', 'available'))
FROM dids f WHERE id = ANY($1::bigint[]) AND kind = 'file';

-- name: stored
SELECT subject, sum(bytes)::bigint FROM counters WHERE kind = 'stored' AND subject = ANY($1::bigint[]) GROUP BY subject;

-- name: exact_size
SELECT count(*), coalesce(sum(bytes), 0)::bigint
FROM (SELECT DISTINCT file FROM beneath($1) b JOIN contents c ON c.dataset = b.did) c JOIN dids f ON f.id = c.file;
