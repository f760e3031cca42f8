-- name: is_valid
SELECT indisvalid FROM pg_index WHERE indexrelid = to_regclass($1);

-- name: is_in_the_way
-- Of something that every writer of the table would queue behind.
SELECT EXISTS (SELECT FROM pg_stat_activity a WHERE CASE WHEN wait_event = 'relation' THEN $1 = ANY(pg_blocking_pids(pid))
    AND EXISTS (SELECT FROM pg_locks
                WHERE pid = a.pid AND NOT granted AND relation = to_regclass($2) AND mode <> 'ShareUpdateExclusiveLock') END);

-- name: emptied
-- Each has at least four times the room that its entries could take. Vacuum counts those.
SELECT i.relname::text, indrelid::regclass::text FROM pg_index JOIN pg_class i ON i.oid = indexrelid
WHERE indrelid = ANY($1::text[]::regclass[]) AND indisvalid AND i.relam = (SELECT oid FROM pg_am WHERE amname = 'btree')
    AND i.reltuples >= 0 AND pg_relation_size(i.oid) > $2::bigint + i.reltuples * CASE WHEN EXISTS (
        SELECT FROM pg_attribute WHERE attrelid = i.oid AND attlen < 0) THEN 2000 ELSE 250 END;

-- name: remains
-- Of rebuilds that were cut off.
SELECT indexrelid::regclass::text FROM pg_index
WHERE indrelid = to_regclass($1) AND NOT indisvalid AND indexrelid::regclass::text ~ '_cc(new|old)\d*$';
