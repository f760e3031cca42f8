# A misspelt kind of event showed nothing

**Found by** an independent test of the commands, by a model, as a lead.

**How it showed.** `kestrel events --kind file.lots` said "No events", and a follower moved its cursor past every lost file.
A listing of rules did the same for a `did_type` or a `subscription_id` that no rule could have.

**Cause.** The value was only compared with what was found.

**Fix.** The API refuses it. `model/events.py` lists the kinds, those of earlier releases included. The other listings' filters were read:
they are checked, or are free text or patterns. A summary of traffic for a site that does not exist is still empty.

**Cost.** A new kind must be added to the list. A test compares it with the manual, and with the kinds that are spelt out where an event is made.

**Test.** `tests/api/test_true_answers.py`, `test_a_filter_that_nothing_could_meet_is_refused`. Seen to fail without the fix.
