-- name: orders
SELECT scope, name, rule, id, begins FROM (
    SELECT did, NULL::uuid, CASE stage WHEN 'scheduled' THEN due END FROM erasures WHERE stage <> 'final'
    UNION ALL
    SELECT did, uuid, expires_at FROM rules WHERE erases AND NOT ended AND NOT locked) orders (id, rule, begins)
JOIN dids USING (id);

-- name: disarm
UPDATE rules SET erases = false WHERE uuid = $1;
