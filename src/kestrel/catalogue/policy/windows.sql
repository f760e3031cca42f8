-- name: note_release
INSERT INTO window_restarts (did) SELECT unnest($1::bigint[]) WHERE EXISTS (SELECT FROM erasures WHERE stage >= 'window');

-- name: note_growth
INSERT INTO window_restarts (did) SELECT did FROM unnest($1::bigint[]) grown (did)
WHERE (SELECT stage FROM erasures e WHERE e.did = grown.did) = 'window';

-- name: withdraw_orders
INSERT INTO withdrawn_orders SELECT wanted.did, given.serial FROM unnest($1::bigint[], $2::boolean[]) wanted (did, anew),
    LATERAL (SELECT * FROM all_orders WHERE did = wanted.did OFFSET 0) given
WHERE cause = 'with its dataset' OR anew AND (begun OR due <= catalogue_now());
