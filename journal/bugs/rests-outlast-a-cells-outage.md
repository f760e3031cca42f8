# Work that needed a silent cell can rest for minutes after its return

**Open.**

**Found by** [the fault test on 18 machines](../cells-on-separate-machines.md#what-else-it-showed). A rule ended nearly five minutes after the last fault.

**Cause.** A try that fails for want of another cell counts as the item's own failure. Each doubles its rest, up to ten minutes.

**Not fixed.** Such tries could have a short rest of their own.

**Test.** `tests/catalogue/test_rests_after_an_outage.py`.
