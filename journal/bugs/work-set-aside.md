# One piece of work that failed could stop a daemon for everybody

**Found by:** a reading of the causes of several jams, by a model. Work that kills its process had been admitted in
[crowds](../crowds.md)

**How it showed:** A batch that failed was rolled back and taken again, for ever, often while the status said that all was well.
Only pending work was set aside, also in an outage, and never if it killed the evaluator.

**Cause:** Each step had its own queue and no memory of failure, and a transaction that is cut off looks like a catalogue that is
away.

**Fix:** `queues/steps.py` runs every step that takes items from a shared queue. A failed try's items go to `set_aside`, and each
is tried alone, in a lane of its own, at doubling intervals. Work is called too long only if the catalogue committed promptly
throughout. In its first minute a process records what it takes in hand, and an item that two dead processes held is set aside. A
loop that fails with no item in hand is shown too, and a batch of writes that is cut off is halved.

**Cost:** Two small writes for each batch in a process's first minute, and a fence a second during a long try. Not covered: a task
at a store that kills a verifier, reaper or mover. Such a process has thousands in hand, and trying them one by one after any two
deaths would hold up sound work.

**Test:** `tests/catalogue/test_set_aside.py`. Its first test fails for a new loop that is not run so.
The test of a process's death was seen to fail with its part taken out. `tests/known/test_deadly_task.py` shows what is
not covered, as an expected failure: a planted task ends five reapers in a row.

**Tried and failed:** Judging deaths in a fenced transaction: while no standby answered, every daemon queued for its row. And a look at the
catalogue for each slow try, which opens connections just when it is overloaded.
