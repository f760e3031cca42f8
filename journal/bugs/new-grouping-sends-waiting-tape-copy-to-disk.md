# A change of grouping sends a waiting tape copy to disk

**Open.**

**Found by** an independent test of the fixes to tapes and drains, by a model.

**How it shows.** A rule for `A|T` places each file alone, and waits at the draining tape T. After `kestrel rule update --grouping dataset` it is OK at the disk A, and the tape copy is deleted. A healthy tape heir is passed over too.
The other changes of grouping are refused in that state. It shows on one cell and on three, and in b80dae23.

**Cause, by reading.** A rule that placed files alone has no stores on record. So `revision._place_again` gives its units none, and `Placer.tapes_left` is empty.

**Not tried.** Give those units the tapes of the unfinished moves, or refuse the change.

**Test.** `tests/known/tapes/new-grouping-sends-waiting-tape-copy-to-disk.py`, which is expected to fail.
