# A probe at a store that is closed to readers keeps what uploads left

**Known issue (stuck or slow).** At a store with `--no-read` that seals by a copy, an outage or a report stops the deletion of what clients wrote beside the replicas concerned, until the store is opened.

**Open.**

**Found by** a model that tested the proofs of witnesses at a real XRootD.

**Cause.** Such a store's replica may vouch for what its upload left. No proof counts while a probe is pending, and the verifier answers no probe at a store that is closed to readers. After an outage each young replica has one.

**Not built.** To let the verifier look there, as the reaper does. To ignore the probe would delete what may be the only good bytes.

**Test.** `tests/known/test_lasting_doubts.py`.
