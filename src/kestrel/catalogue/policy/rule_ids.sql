-- name: between
SELECT uuid FROM rules WHERE uuid BETWEEN $1 AND $2 AND NOT ended ORDER BY uuid LIMIT 2;
