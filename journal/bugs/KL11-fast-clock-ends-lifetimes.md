# A clock that leapt ahead ended lifetimes early

**Fixed.** Every wait now runs on [one clock](../one-clock.md), and the corrections below are gone. Tests: `tests/catalogue/test_clock.py` and `tests/faults/test_clock.py`. The rest of this page is as of its time.

**Found by** the project's own list of known bugs.

**How it showed.** Rules ended at once. Erasures began, stayed begun when the clock was put right, and were final three days later.

**Cause.** Lifetimes went by the catalogue's clock alone.

**Fix.** A date has come only if the cluster's clock agrees, which outvotes the primary. On one machine both leap together, so a running
process doubts a step ahead for an hour. And an erasure that began by a date is not final before that date.

A dump's grace period and an upload's window go by the same time. Before, a leap had a young dump judged and its dark files deleted, and gave up
an upload that was still being written. A dump that was judged by a clock that has since been put right holds up its store's clean-up until its
grace is over. The doubt is kept in the catalogue by the machine's boot id, so a process that restarts takes it over. A clock that was put back is
trusted after an hour too: before, one leap that had been believed left the next undoubted.

**Cost.** After a true step ahead, lifetimes, grace periods and upload windows end up to an hour late. So they do if a virtual machine was frozen
while Kestrel was stopped. The catalogue gains a row for each boot.

**Left open then:** a clock that is wrong on most machines from a reboot on, or for over an hour, cannot be told from an outage. Rules then end early and
their spare copies go. The same goes for [a store's settling](leap-ends-settling.md). The day for which `--register-after-upload` keeps an unregistered path goes by the catalogue alone.

A model that had not written it checked the change to the expected failure: the rule that shows that the expirer has looked is backdated, and the assertion is the same.

**Test.** `tests/faults/test_clock.py`, `test_no_lifetime_ends_while_the_only_machines_clock_has_leapt_ahead`, and
`tests/catalogue/test_windows.py`, `test_an_erasure_that_a_fast_clock_began_is_not_final_before_its_date`. Both failed without the fix.
So did, in the former, `test_a_leap_ahead_gives_up_no_upload` and `test_no_lifetime_ends_if_the_only_machine_starts_with_its_clock_ahead`, whose case with
a reboot is still expected to fail; the two tests of a wrong clock in `tests/audit/test_dark.py`; and that of a second leap in `tests/unit/test_clock.py`.
