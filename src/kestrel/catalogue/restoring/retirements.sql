-- name: missed
SELECT id, leaver, heir FROM handovers WHERE finished AND NOT done ORDER BY id;

-- name: collections
-- One with a part outside the cells $4 is as the mending has made it, and may be newer than the retirement.
SELECT id FROM collection_dids d WHERE kind <> 'file' AND owner = $1 AND owner > 0 AND id >> 48 = $2
    AND NOT EXISTS (SELECT FROM parts WHERE collection = d.id AND cell <> ALL($4::int[]) OFFSET 0) LIMIT $3;

-- name: rules
SELECT id, uuid FROM rules r WHERE (account, id) > ($1, $5) AND account <= $1 AND ended IS NOT TRUE AND id >> 48 = $2
    AND NOT EXISTS (SELECT FROM parts WHERE collection = r.did AND cell <> ALL($4::int[]) OFFSET 0)
ORDER BY account, id LIMIT $3;
