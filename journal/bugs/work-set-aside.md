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

**Cost:** Two small writes for each batch in a process's first minute, and a fence a second during a long try. A task at a store that has outlasted five
verifiers or reapers in a row rests, for a random time that doubles from 10 s to an hour, and so parts from the sound ones. The other
files of that task rest with it, and restarts count as deaths. Movers hold stores and not tasks, but a dead one leaves its attempts open. So a
copy's task notes each mover that finds one of them cut short, and from the fifth on such a file rests likewise, with its rule STUCK.

**Test:** `tests/catalogue/test_set_aside.py`. Its first test fails for a new loop that is not run so.
The test of a process's death was seen to fail with its part taken out. For copies it is `tests/transfers/test_failed_copies.py`,
`test_a_copy_rests_once_five_movers_have_ended_with_it`, which failed without the fix. The rest of tasks is in `tests/catalogue/test_tasks.py`,
`test_a_task_rests_once_five_workers_in_a_row_have_ended_with_it`, which failed without it.

**Tried and failed:** Judging deaths in a fenced transaction: while no standby answered, every daemon queued for its row. And a look at the
catalogue for each slow try, which opens connections just when it is overloaded.
