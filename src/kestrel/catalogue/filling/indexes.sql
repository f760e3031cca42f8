-- name: is_valid
SELECT indisvalid FROM pg_index WHERE indexrelid = to_regclass($1);

-- name: is_in_the_way
-- Of something that every writer of the table would queue behind.
SELECT EXISTS (SELECT FROM pg_stat_activity a WHERE CASE WHEN wait_event = 'relation' THEN $1 = ANY(pg_blocking_pids(pid))
    AND EXISTS (SELECT FROM pg_locks
                WHERE pid = a.pid AND NOT granted AND relation = to_regclass($2) AND mode <> 'ShareUpdateExclusiveLock') END);
