# A guard copy into an XRootD cluster waited for the redirector

**Found by:** an independent test of quick uploads, by a model

**How it showed:** With a real cluster as the second site, the first upload of 4 MB took 6.6 s, and 15 to 24 s amid kills.

**Cause:** A redirector takes 5 s over a name that no server has. A mover that was new, or had copied nothing there for a minute, waited that long for a scout. Only uploads' tickets had a way round it.
And a mover asked for each copy that a dead one had begun, though it discards such a copy of an unsaved file whatever the answer.

**Fix:** Every write that would wait for a scout takes a choice that is older than a minute, each once, or else the server that the redirector names for the marker, if that has passed its trial. It sends a scout in return.
A dead mover's copy of an unsaved file is given up unseen. The first upload went from 6.5 s to 0.4 s. With a process killed just after the guard was chosen, six uploads took 0.3 to 1.7 s.
These are single runs on a busy machine, and the kills were not timed before the fix.

**Weighed:** The marker's server alone would have sent a trickle of copies past the redirector's choice for ever, also to servers that it spares as nearly full. So earlier choices come first, at most 16 writes go ahead of
a scout, and none while the last scout was turned away. Scouting idle clusters would not help a mover that has just started.

**Cost:** A new process can send 16 files to servers that the redirector would not have chosen. The 17th of a burst still waits, as does a new process's first copy to a cluster where no server has passed the trial.
The check after a copy that has failed still takes the look-up delay.

**Test:** `tests/drivers/test_redirector_waits.py` lets no scout return, and counts the copies that wait. `tests/transfers/test_second_sites.py` has `test_no_store_is_asked_for_a_guard_copy_that_a_dead_mover_began`.
