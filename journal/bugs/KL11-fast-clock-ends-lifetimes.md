# A clock that leapt ahead ended lifetimes early (partly fixed)

**Found by** the project's own list of known bugs.

**How it showed.** Rules ended at once. Erasures began, stayed begun when the clock was put right, and were final three days later.

**Cause.** Lifetimes went by the catalogue's clock alone.

**Fix.** A date has come only if the cluster's clock agrees, which outvotes the primary. On one machine both leap together, so a running
process doubts a step ahead for an hour. And an erasure that began by a date is not final before that date.

**Cost.** After a true step ahead, lifetimes end up to an hour late. **Still open:** a clock that is wrong on most machines when the expirer
starts, or for over an hour, cannot be told from an outage. Rules then end early and their spare copies go. Upload windows and grace periods
still go by the catalogue alone.

**Test.** `tests/faults/test_clock.py`, `test_no_lifetime_ends_while_the_only_machines_clock_has_leapt_ahead`, and
`tests/catalogue/test_windows.py`, `test_an_erasure_that_a_fast_clock_began_is_not_final_before_its_date`. Both failed without the fix.
