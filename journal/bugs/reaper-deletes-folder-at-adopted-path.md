# The reaper sent a DELETE for a folder at an adopted path

**Found by** an independent test of erasure and deletion, by a model.

**How it showed.** A site turned an adopted file into a folder of parts. The reaper deleted an empty one, and kept trying a full one.

**Cause.** A folder has no size, which read as "not found", and so as nothing to protect.

**Fix.** The [last look](../last-look.md) lets only a plain file of the judged size and date go. The replica is forgotten.

**Cost.** None.

**Test.** `tests/audit/test_last_look.py`, `test_the_reaper_leaves_what_has_taken_an_adopted_files_place`.
