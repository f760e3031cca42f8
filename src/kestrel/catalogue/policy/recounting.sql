-- name: uncounted
SELECT DISTINCT file FROM kept_waiting(ARRAY(SELECT file FROM states_between($1::bigint + 1, $2) WHERE NOT counted));
