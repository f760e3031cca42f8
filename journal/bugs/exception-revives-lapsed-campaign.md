# Approving an exception gave force to a campaign's order that had lost it

**Fixed.** No release has the bug.

**Found by** a tester, who read the code and then forced it on three cells.

**How it showed.** A campaign's orders lapse when their giver is suspended or stops being an administrator. One that an exception had moved did not, so its dataset was erased at the exception's end.
If the giver had lost the right already, and the expirer had yet to see that, the approval revived the order. So a request to keep a dataset could be what erased it.

**Cause.** An order that gets another date is called off and given anew, since a restore tells orders by their serials. The new one was the approver's, whatever had become of the old.

**Fix.** Only an order that has force is given anew, and it stays its giver's. With its new serial it still covers what the owner has gained since, as any order does that is given again.

**Test.** `tests/rucio/test_campaigns.py::test_an_order_that_an_exception_moves_still_lapses_with_its_giver`. Both cases fail without the fix.
