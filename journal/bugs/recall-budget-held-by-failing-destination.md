# Recalls for a failing destination used up their account's part of `transfer.recalls`

**Found by:** an independent test of transfers, tape and caches, by a model

**How it showed:** The account's 300 files for a healthy store had not begun after 120 s.

**Cause:** A request counted whole until its last file had been tried.

**Fix:** That of [recalls-wait-for-failing-destination](recalls-wait-for-failing-destination.md). Such a destination's requests do not
count.

**Cost:** The same.

**Test:** `tests/transfers/test_pins.py`, `test_a_destination_that_spoils_its_copies_leaves_its_accounts_other_recalls_their_turn`. It
failed without the fix, and the reproducing script gave 7 s.
