# After a failover, work that was set aside was never tried again

**Fixed.**

**Found by:** the fault test on one cell, in one of 18 runs on a busy machine

**How it showed:** A breach of "Drains finish unaided". A drain finished no pass in 285 s, and the status said that it was being tried again.
The catalogue's WAL shows its end: a process that stopped removed its records of work in hand, and 0.4 s later the other took the drain and did that pass.

**Cause:** An item is not tried while a living process has a record of holding it. Such records are written and removed without waiting for a standby, and each was removed only once.
So one that a failover brought back stayed for as long as its process lived. The primary had been cut off as the drain was set aside. That this is how those records were left is inferred, since the WAL of that time was gone.

**Fix:** At each look for dead processes' records, a process also reads its own, and removes those that no try of its holds. That also covers a record whose writing lands late.

**Cost:** One more column in a query that it made anyway.

**Test:** `test_an_item_is_tried_again_though_a_failover_brought_back_the_record_of_its_last_try` in `tests/catalogue/test_set_aside.py`, which failed without the fix. The fault test and its check were right, and are unchanged.
