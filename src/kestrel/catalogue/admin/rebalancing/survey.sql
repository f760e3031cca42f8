-- name: chosen_for
-- The collections for which some rule has chosen the store, unless it names no other.
(SELECT r.did FROM store_rules s, LATERAL (SELECT did, clauses, ended FROM rules WHERE id = s.rule OFFSET 0) r
 WHERE s.store = $1 AND NOT ended AND NOT clauses @> jsonb_build_array(jsonb_build_object('expression', $2::text))
     AND (SELECT true FROM collections WHERE id = r.did) LIMIT $3)
UNION
(SELECT dataset FROM placements p WHERE stores @> ARRAY[$1::int] AND (SELECT true FROM collections WHERE id = p.dataset) LIMIT $3);

-- name: lots
-- A page of the datasets' files, by all in which they are alike.
SELECT dataset, locks, datasets, holders, there, adopted, count(*) AS files, sum(bytes)::bigint AS bytes, max(file) AS last
FROM (SELECT dataset, file
      FROM (SELECT DISTINCT dataset FROM unnest($1::bigint[]) dataset WHERE dataset >= $3::bigint ORDER BY dataset) asked,
          page_of_members(dataset, CASE dataset WHEN $3 THEN $4::bigint + 1 ELSE 0 END, $5)
      LIMIT $5) c,
    LATERAL (SELECT locks, datasets, replicas FROM state_of(c.file) OFFSET 0) f,
    LATERAL (SELECT bytes, name FROM did(c.file) OFFSET 0) d,
    LATERAL (SELECT coalesce(array_agg(store ORDER BY store) FILTER (WHERE state = 'available'), '{}') AS holders,
                 bool_or(store = $2 AND coalesce(verified_at <= $6, state NOT IN ('uploading', 'copying', 'leftover'))) IS TRUE AS there
             FROM unpacked_replicas(f.replicas)) r,
    LATERAL (SELECT CASE WHEN $7::bool THEN EXISTS (
        SELECT FROM replicas_of(c.file) WHERE store = $2 AND path IS NOT NULL AND suffix_if_own(path, d.name) = '')
        ELSE false END AS adopted) a
GROUP BY 1, 2, 3, 4, 5, 6;

-- name: staying
-- `Occupancy.AVAILABLE` and `ARRIVING`.
SELECT coalesce(sum(bytes), 0)::bigint FROM counters WHERE kind = 'stored' AND subject = $1 AND part IN (0, 1);
