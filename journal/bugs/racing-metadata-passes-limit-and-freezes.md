# Two metadata calls at once passed the limit of keys, and then no key could be changed

**Found by** an independent test of names and transactions, by a model.

**How it showed.** Each set 110 keys and got 201. Removing one key then got 413.

**Cause.** The keys were counted with no lock, and a call was refused by the count even if it added none.

**Fix.** Calls on one DID take turns, and only one that adds keys is refused.

**Cost.** Two more statements for each DID.

**Test.** `tests/catalogue/test_metadata_limit.py`. Both tests failed without the fix.
