# A rule that had no copy let a carousel have the only tape copy deleted

**Found by** a model that tested the work after release 0.6.

**How it showed.** That rule's store was down. The carousel's lock was the first to be met, which made the tape's copy spare.

**Cause.** As in [carousels-copy-displaces-the-tapes](carousels-copy-displaces-the-tapes.md).

**Fix.** The same.

**Cost.** The same.

**Test.** `test_a_carousels_copy_does_not_stay_in_place_of_the_one_on_tape`, in `tests/transfers/test_carousels.py`
