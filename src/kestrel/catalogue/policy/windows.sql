-- name: note_release
INSERT INTO window_restarts (did) SELECT unnest($1::bigint[]) WHERE EXISTS (SELECT FROM erasures WHERE stage >= 'window');

-- name: note_growth
INSERT INTO window_restarts (did) SELECT did FROM unnest($1::bigint[]) grown (did)
WHERE (SELECT stage FROM erasures e WHERE e.did = grown.did) = 'window';

-- name: withdraw_orders
-- A lifetime that is over would have begun, had the other order not taken its place.
INSERT INTO withdrawn_orders SELECT wanted.did, given.serial FROM unnest($1::bigint[]) wanted (did),
    LATERAL (SELECT serial, stage, due, displaced FROM erasures WHERE did = wanted.did OFFSET 0) e,
    LATERAL (VALUES (e.serial, e.stage <> 'scheduled' OR e.due <= catalogue_now()),
        ((e.displaced ->> 'serial')::bigint, (e.displaced ->> 'due')::timestamptz <= catalogue_now())) given (serial, begun)
WHERE begun;
