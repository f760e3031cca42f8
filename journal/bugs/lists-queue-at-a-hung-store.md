# Lists that wait at a hung store time out one slotful at a time

**Fixed,** before any release had it. It only cost time.

**Found by** comparing [lists](../lists-at-stores.md) with lone requests, which have a guard against this.

**Cause.** A list gave up on a failing store only after one of its own requests had failed. So each list in the store's lane took its turn to wait 3 s, or 10 s for a DELETE, with all other requests behind it.

**Fix.** A list asks whether its store is being avoided each time that it is offered a slot.

**Test.** `tests/drivers/test_lists.py::test_lists_that_wait_at_a_hung_store_do_not_time_out_one_slotful_at_a_time`.
