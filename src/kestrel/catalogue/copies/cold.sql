-- name: smallest
-- The dataset with which the file of `n` goes.
(SELECT dataset FROM datasets_of(n.file) c
 ORDER BY (SELECT sum(files) FROM counters WHERE kind = 'content' AND subject = c.dataset), dataset LIMIT 1)

-- name: least_used
-- A file that has no dataset stands for itself.
SELECT coalesce({smallest}, file),
    file, (SELECT catalogue_now()) - cached_at AS unused
FROM replica_notes n WHERE store = $1 AND cached_at > 'epoch' ORDER BY cached_at LIMIT $2;

-- name: members
-- The cached ones, among the $4 on either side of a given file of each dataset.
SELECT dataset, n.file, (SELECT catalogue_now()) - cached_at
FROM (SELECT d.dataset, near.file FROM unnest($2::bigint[], $3::bigint[]) d (dataset, file), LATERAL (
        SELECT file FROM page_of_members(d.dataset, d.file, $4)
        UNION ALL
        SELECT file FROM members_before(d.dataset, d.file, $4)
      ) near LIMIT $5) m,
    LATERAL (SELECT file, store, cached_at FROM replica_notes n WHERE n.file = m.file OFFSET 0) n
WHERE store = $1 AND cached_at > 'epoch' AND dataset = {smallest} LIMIT $6;
