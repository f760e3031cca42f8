# The run with a lost site could fail because one machine was late

**Fixed.** The bug was the test's.

**Found by:** a model that measured how near passing runs came to failing.

**How it showed:** With one machine made 8 s late, the run broke off: "The catalogue's three nodes were not in step when a site was to be lost."
Unforced, the three were 0.3 to 0.5 s apart at a load of 80 to 170 on 32 cores, and 2.1 s apart at 190.

**Cause:** Each catalogue machine looks at the group to learn its part, waits 3 s, and plays it. One that looked over 3 s after the others found them gone.

**Fix:** After those 3 s the machines wait for each other. The two are then lost in the same moment, as a site would be.

**Cost:** The loss begins when the last machine is ready, and ends when it did.

**Test:** `tests/faults/test_local.py`, `test_two_machines_wait_for_a_third_that_is_late`. The run with the late machine passed with the fix.
