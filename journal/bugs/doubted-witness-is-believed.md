# A witness that Kestrel itself had come to doubt was still believed

**Found by** a model, reading the fix of [its sibling](suspect-witness-is-believed.md). The test then lost a file.

**How it showed.** A witness was read, and then rotted. A mover found a copy from it wrong, and asked the verifier to look. Before that look, the reaper deleted the only good copy on the earlier reading.

**Cause.** Only readers' reports put such a deletion off. A mover, a reaper, an audit and a store's return ask for a probe, and leave no report.

**Fix.** Under the hold, a deletion that rests on an earlier reading waits while its witness has any probe open. A probe ends only with a look that began after it was asked for.

**Test.** `tests/transfers/test_reported_witness.py`, with the mover's doubt.
