-- A rule gets no heirs that were named before it was worded. One that an undo stated again during a drain is older
-- than its row says.
UPDATE rules r SET worded_at = left_at.named FROM (
    SELECT rule, min(heirs_at) AS named FROM moves
    JOIN (SELECT id, heirs_at FROM stores UNION ALL SELECT id, heirs_at FROM former_stores) s ON s.id = source
    WHERE reason = 'drain' AND rule IN (SELECT id FROM rules WHERE moves IS NOT NULL) GROUP BY rule) left_at
WHERE r.id = left_at.rule AND r.moves IS NOT NULL AND coalesce(r.worded_at, r.created_at) > left_at.named;
