# A rule waits for a nearest source that answers 429, and never turns to a healthy one

**Fixed.**

**Found by:** an independent test of stalls, by a model

**How it showed:** The nearer of two sources answered 429 to everything, and no file was copied in 7 minutes.

**Cause:** A refusal blames nobody, and routes ranked sources only by blame, sickness and cost.

**Fix:** A source that has refused all copies on a link for 10 s is [marked](../stalled-links.md), and comes after the other disks. After `transfer.recall_after` it comes after tape too.

**Cost:** Copies come by a dearer link for a minute, or for as long again as the refusals had lasted, up to an hour.

**Test:** `tests/transfers/test_stalled_links.py`, `test_a_busy_source_is_left_for_a_worse_one`. It failed without the fix.
