-- name: note_release
INSERT INTO window_restarts (did) SELECT unnest($1::bigint[]) WHERE EXISTS (SELECT FROM erasures WHERE stage >= 'window');

-- name: note_growth
INSERT INTO window_restarts (did) SELECT did FROM unnest($1::bigint[]) grown (did)
WHERE (SELECT stage FROM erasures e WHERE e.did = grown.did) = 'window';

-- name: withdraw_orders
INSERT INTO withdrawn_orders SELECT wanted.did, e.serial FROM unnest($1::bigint[]) wanted (did),
    LATERAL (SELECT serial, stage, due FROM erasures WHERE did = wanted.did OFFSET 0) e
WHERE e.stage <> 'scheduled' OR e.due <= now();
