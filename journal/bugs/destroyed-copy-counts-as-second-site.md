# An upload was confirmed on the strength of a copy that a power cut had destroyed

**Found by:** an independent test of quick uploads, by a model

**How it showed:** In the test. A store lost power just after it had verified an upload, and stayed down. The user sent the file to another store, at once or five hours later. That was confirmed immediately, although its only copy was unsynced,
and the destroyed one was listed with it. Likewise a guard copy that a dead mover had left was adopted on its cached checksum, and listed with zeros in it.

**Cause:** Any two replicas that had ever been verified counted as two sites, and every settling replica was listed with them.

**Fix:** Only a copy that has just been made saves a file, and only it and its source are listed by that. Other settling replicas are read first. A dead mover's copy of an unsaved file is made again.

**Cost:** Two uploads of one file to two sites in the same second need a third site, or else they settle.

**Test:** `tests/transfers/test_second_sites.py`, `test_a_copy_that_a_cut_has_destroyed_is_no_second_site_for_a_repeat_elsewhere` and `test_a_guard_copy_that_a_dead_mover_left_saves_nothing_until_it_is_made_again`. Both failed without the fix.
