-- Metadata is judged once, when a collection is offered. So a match need not remember any.
ALTER TABLE matches DROP taken_as;

-- These offers only reminded waiting matches of old values. One that was dropped meanwhile for lack of them waits again.
WITH reminders AS (DELETE FROM unmatched WHERE only_for IS NOT NULL RETURNING did, only_for)
UPDATE matches m SET dropped = false, due = turn FROM reminders r
WHERE m.did = r.did AND m.subscription = ANY(r.only_for) AND m.dropped;

ALTER TABLE unmatched DROP only_for;
