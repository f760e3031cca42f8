# A carousel passed its disk while a lost tape copy was written again

**Found by** a tester, a model, on a real cluster. No release had it.

**How it showed.** A freed dataset's copy stayed to mend the tape's, and the next dataset began. The store had twice the carousel's disk.

**Cause.** A last copy counted as nothing, also if it was the last only until a repair.

**Fix.** It counts while a rule wants the file at another store.

**Cost.** Later datasets wait for that repair.

**Test.** `test_a_copy_counts_against_the_disk_until_it_has_mended_the_tapes` in `tests/transfers/test_carousels.py`.
