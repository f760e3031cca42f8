-- name: uncounted
SELECT DISTINCT file FROM kept_waiting(ARRAY(SELECT file FROM file_states WHERE file > $1 AND file <= $2 AND NOT counted));
