ALTER TABLE rules ADD awaits_upload boolean NOT NULL DEFAULT false;

-- An upload's rule that was given a sentence or a lifetime is its owner's word, as far as the history tells.
-- One with parts is left, since only its home has that history.
UPDATE rules r SET by_upload = false
WHERE by_upload AND NOT ended AND updated_at > created_at AND did >> 48 = (SELECT id FROM this_cell)
    AND NOT EXISTS (SELECT FROM parts WHERE collection = r.did)
    AND EXISTS (SELECT FROM events_of(r.did) e WHERE e.rule = r.uuid AND e.kind = 'rule.changed' AND e.detail ~ '^(never )?expires');
