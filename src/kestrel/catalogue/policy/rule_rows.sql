-- name: get
SELECT * FROM rules WHERE uuid = ANY($1::uuid[]) AND ended IS NOT TRUE;
