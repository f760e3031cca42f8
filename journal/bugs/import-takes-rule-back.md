# A repeated import undid a rule's hand-over in Kestrel

**Found by:** an independent test of the fixes to the API and the import, by a model

**How it showed:** The rule went back to its first owner, with exit 0.

**Cause:** The fix of import-ignores-lock-and-extension took any difference of owner for a change in Rucio.

**Fix:** The difference is reported.

**Cost:** A hand-over in Rucio must be repeated by hand.

**Test:** `tests/audit/test_import_again.py`, `test_a_repeat_takes_back_no_hand_over_and_lets_nobody_in_again`. It failed without
the fix. The reproducing script now exits with 0.
