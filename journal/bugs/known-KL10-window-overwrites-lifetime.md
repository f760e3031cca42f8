# A file's own window made Kestrel forget its lifetime

**Found by** a model that read the code.

**How it showed.** The window's order took the place of the lifetime. When it lapsed, the file had neither. A held erasure that was undone
did the same.

**Cause.** A DID has one row in `erasures`.

**Fix.** The row remembers the lifetime that it displaced, with its giver and serial, and a lapse or `held erase --undo` puts that back.
`erase --undo` cancels both.

**Cost.** A restore forgets such lifetimes, since it cannot tell whether they were cancelled since.

**Test.** `tests/catalogue/test_standing_orders.py`, `test_a_lifetime_outlasts_an_order_that_took_its_place`. It failed without the fix.
