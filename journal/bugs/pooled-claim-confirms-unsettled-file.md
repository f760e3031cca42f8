# Behind a pooling proxy, `rucio upload` succeeded before its file had settled

**Found by:** an independent test of the fixes to uploads, by a model

**How it showed:** A lost file in no dataset was uploaded again while another client asked for metadata through the same proxy. The command
exited 0 after a second, at a store that settles in 40 s. A power cut then lost the file.

**Cause:** The claim was answered at once if the calls before it on its connection showed that an attach would follow, which then waited in its place.
One of those calls was the other client's, and no attach came.

**Fix:** We undid [the change that bred it](restart-orphans-rucio-upload.md). The claim always waits until the file is safe. What a connection carried before now decides only
whether an unfinished upload is shown to a look at its metadata, which confirms nothing.

**Cost:** That older bug is open again.

**Test:** `tests/rucio/test_repeats.py`, `test_the_command_attaches_its_file_and_ends_only_when_that_is_safe`, which requires that it is the claim that waits.
