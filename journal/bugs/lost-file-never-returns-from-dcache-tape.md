# A lost file never returned from a dCache's tape, and a drain then forgot its good copy

**Fixed.**

**Found by:** an independent test of uploads and storage, by a model

**How it showed:** A sole copy on a dCache's tape was wrongly declared lost. It was recalled again and again, and never listed. After a write-off, a drain forgot it.

**Cause:** An earlier fix proves a dCache's word by a recall, and ends that recall at once. The rescue used it before its own reading, and the file had left the buffer by then.

**Fix:** The rescue only asks where the file is. Its own recall and reading are the same proof.

**Cost:** None.

**Test:** `test_a_lost_file_comes_back_from_the_tape_of_a_dcache`. It failed without the fix.
