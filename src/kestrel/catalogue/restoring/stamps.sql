-- name: put_back
-- A restore starts every undo window anew, so none gets shorter by this.
WITH windows AS (
    UPDATE erasures SET window_from = $1, due = CASE stage WHEN 'window' THEN due - (window_from - $1) ELSE due END
    WHERE window_from > $1),
restarts AS (UPDATE window_restarts SET at = $1 WHERE at > $1),
rights AS (UPDATE rights_given SET at = $1 WHERE at > $1),
reviews AS (UPDATE order_reviews SET due = $1 WHERE due > $1),
former AS (UPDATE former_rules SET due = $1 + interval '1 day' WHERE due > $1 + interval '1 day'),
turns AS (UPDATE matches SET turn = $1, due = CASE WHEN due > $1 THEN $1 ELSE due END WHERE turn > $1),
offers AS (UPDATE unmatched SET since = $1 WHERE since > $1)
UPDATE stores SET marker_since = $1 WHERE marker_since > $1;
