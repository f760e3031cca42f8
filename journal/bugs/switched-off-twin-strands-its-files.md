# A store that was switched off as a second name stranded the files that it had confirmed

**Fixed.**

**Found by:** an independent test of stores, links and the stock client, by a model

**How it showed:** A site's new door was added as a store while its old one was down, and took uploads. The old one returned, and Kestrel switched the new one off. Files whose only copy was listed there could not be read or drained, while their rule said OK. No bytes were lost.

**Cause:** `switch_off_twins` closed reading too, whatever the store held, and the survey ran again as soon as it was switched on.

**Fix:** It closes writing and deleting, and never reading. While the store drains, its operator may open it for deletion. It is then guarded as a store within another is: no copy is its own witness.

**Cost:** The drain ends only after `kestrel store set STORE --delete`.

**Test:** `test_a_second_name_is_read_and_can_be_drained` in `tests/audit/test_overlap.py`.
