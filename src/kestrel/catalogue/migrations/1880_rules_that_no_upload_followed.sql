-- Up to 0.4, every one-copy rule that came with its dataset was taken for an upload's. It was none if the history shows
-- that each of the dataset's files came to another store. Like a new one, it then awaits its upload.
UPDATE rules r SET awaits_upload = true
FROM dids d, stores s
WHERE r.by_upload AND NOT r.awaits_upload AND NOT r.ended AND r.did >> 48 = (SELECT id FROM this_cell)
    AND d.id = r.did AND d.kind = 'dataset' AND d.created_at = r.created_at AND s.name = r.clauses -> 0 ->> 'expression'
    AND NOT EXISTS (SELECT FROM parts WHERE collection = r.did AND cell <> r.did >> 48)
    AND NOT EXISTS (
        SELECT FROM contents c WHERE c.dataset = r.did AND (
            SELECT bool_or(e.store = s.id) IS NOT FALSE FROM events_of(c.file) e
            WHERE e.kind IN ('replica.written', 'replica.uploaded', 'replica.registered')) OFFSET 0);
