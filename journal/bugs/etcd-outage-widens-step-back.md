# While etcd had no majority, a disk could step back by the whole outage

**Found by** a model that followed the leads of other tests.

**How it showed.** A primary came back with a disk 31 s old, led, and 29 of 29 rules were lost.

**Cause.** No position is recorded without a majority, and a stale one passed for fresh.

**Fix.** That of [kl6-short-step-back](kl6-short-step-back.md), which does not rest on recorded positions.

**Cost.** The same.

**Test.** `tests/launcher/test_returning_disks.py`,
`test_a_disk_that_stepped_back_unnoticed_does_not_lead_while_the_other_holder_is_down`. Seen to fail without the fix. The reproducing
script is clean.
