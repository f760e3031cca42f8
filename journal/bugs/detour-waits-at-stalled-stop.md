# Files that went round waited for a busy stop, though another was sound

**Found by** an independent test of the fixes to transfers, by a model.

**How it showed.** Nothing had moved after three minutes.

**Cause.** The choice of a stop did not heed [the marks on stalled links](../stalled-links.md).

**Fix.** Among ways with as many stops, one whose links stand still comes last.

**Cost.** None.

**Test.** `tests/transfers/test_full_stops.py`, `test_a_stop_whose_links_stand_still_comes_last`.
