-- name: put_back
-- A restore starts every undo window anew, so none gets shorter by this.
WITH windows AS (
    UPDATE erasures SET timed_at = least(timed_at, $1), window_from = CASE WHEN window_from > $1 THEN $1 ELSE window_from END,
        due = CASE WHEN stage = 'window' AND window_from > $1 THEN due - (window_from - $1) ELSE due END
    WHERE greatest(window_from, timed_at) > $1),
lifetimes AS (UPDATE rules SET timed_at = $1 WHERE timed_at > $1),
restarts AS (UPDATE window_restarts SET at = $1 WHERE at > $1),
rights AS (UPDATE rights_given SET at = $1 WHERE at > $1),
reviews AS (UPDATE order_reviews SET due = $1 WHERE due > $1),
former AS (UPDATE former_rules SET due = $1 + interval '1 day' WHERE due > $1 + interval '1 day'),
turns AS (UPDATE matches SET turn = $1, due = CASE WHEN due > $1 THEN $1 ELSE due END WHERE turn > $1),
ids AS (UPDATE stated_rules SET ended_at = $1 WHERE ended_at > $1),
offers AS (UPDATE unmatched SET since = $1 WHERE since > $1)
UPDATE stores SET marker_since = $1 WHERE marker_since > $1;
