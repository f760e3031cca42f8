# A store that had just come back was called down again

**Found by** the test suite, on a loaded machine.

**How it showed.** `test_a_store_that_no_mover_reaches_is_down_until_one_does` saw two `store.sick` events for one outage.

**Cause.** A mover that was cut from the store waited 3 s for its ping. Meanwhile the other found the store down, and then back. The first then gave its verdict on the other's old report. This is read from the log and the code; the forced test shows the same result.

**Fix.** A ping during which the catalogue showed the store as down gives no verdict.

**Cost.** None.

**Test.** `test_a_ping_that_began_before_a_stores_outage_ended_does_not_begin_another` in `tests/transfers/test_one_machines_view.py`.

**Tried, or left.** A process that sees nothing of the catalogue during a whole outage can still do it, which costs a second or two.
