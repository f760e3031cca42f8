-- name: note_release
INSERT INTO window_restarts (did) SELECT unnest($1::bigint[]) WHERE EXISTS (SELECT FROM erasures WHERE stage >= 'window');

-- name: note_growth
INSERT INTO window_restarts (did) SELECT did FROM unnest($1::bigint[]) grown (did)
WHERE (SELECT stage FROM erasures e WHERE e.did = grown.did) = 'window';
