# Once every store had been closed for writing, one store's downtime stopped deletion at the others

**Found by** an independent test of the fixes to stores, by a model.

**How it showed.** A, B and C were each closed for a moment. Later C had a downtime, and B's spare copy stayed on disk until that ended. The status said nothing. No release has it.

**Cause.** The first fix of [unheard-claim](unheard-claim.md) made a store that was ever closed wait for others' word, since a successor would not have claimed it.

**Fix.** [A successor claims closed stores too](../markers.md#the-invariant), so a deletion needs only its own store's word. The numbering of openings and closings is deleted.

**Cost.** See [the other half](reopened-store-takes-upload-without-notice.md).

**Test.** `tests/audit/test_claims_and_switches.py`, `test_no_past_closing_makes_a_deletion_wait_for_another_store`.

**Tried or weighed.** Letting a closing lapse. A dump can be kept for any time.
