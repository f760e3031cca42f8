# A slow `kestrel upload` ended another job's whole `rucio upload`, though room was ample

**Found by** an independent test of the fixes to uploads, by a model.

**How it showed.** The second command gave up after 21 s, with its other files unsent.

**Cause.** [Held attempts](../held-attempts.md) bred it. An attempt is held wherever room may run short, and a repeat waited for it even while room was ample. Rucio's client then spent its three tries.

**Fix.** A repeat waits only where it would otherwise replace the attempt. Rucio's client is then held for as long as it waits for an answer.

**Cost.** None.

**Test.** `tests/transfers/test_upload_copies.py`, `test_a_live_job_holds_up_no_other_while_there_is_room_for_both`. The longer wait has no test.
