# One failing tape store stops recalls from another

**Found by:** an independent test of the fixes to caches and placement, by a model.

**How it showed:** While one tape store failed its reads or answered 429, another account's recall from a healthy one to the same
disk got nothing in 700 s.

**Cause:** A bug of the fix that ends recalls for a stalled destination. A source's failures make the destination count as
stalled, and the first tape store then takes every trial.

**Fix:** A stall belongs to a tape store and a destination together. Each tape store's files must have waited 30 s themselves before
they are given back, and each has its own trials. Nobody need know which end is at fault, so this covers a tape store that hangs too.

**Cost:** A destination that takes no copies holds each tape store's buffer for 30 s, and keeps one trial pinned at each.

**Test:** `tests/transfers/test_pins.py`, `test_files_that_their_tape_store_cannot_serve_leave_others_their_recalls`. With two tape stores it
failed without the fix. With one it passed, since the flows of one tape store take the trials in turn.

**Not taken:** Letting a source's failure reset the destination's clock. A failing source would then hide a destination that queues its copies.
