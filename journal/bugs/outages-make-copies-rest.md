# After three short outages of its source, a copy rested though all was well

**Found by:** a rerun of the script of [mover-cut-from-tape-keeps-recall](mover-cut-from-tape-keeps-recall.md) on a loaded machine, by a model

**How it showed:** Two of 30 files had not come after 150 s, with both stores well and "Next attempt 0 s ago". That run left no more to go by. The
script's relay is slow enough to make the tape store count as down during the copies, and a test with three such outages gave the same picture.

**Cause:** A bug of the fix for [failed-copies-fill-destination](failed-copies-fill-destination.md). Each copy that an outage cut left a file, whose
deletion waited for the young tape copy to settle. Three of them put the next try off by four times their span.

**Fix:** A source that has come back since the newest leftover gets one try at once, until the file has eight.

**Cost:** A source that keeps going down can leave eight partial copies of a file before they are spaced out, where it left three. A mover that
started after the outage still waits, and `rule explain` still does not show such a rest.

**Test:** `tests/transfers/test_failed_copies.py`, `test_a_copy_that_outages_have_cut_is_tried_again_once_its_source_is_back`. Both cases failed
without the fix.
