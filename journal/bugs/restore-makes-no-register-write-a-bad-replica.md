# After a restore, what `--no-register` wrote under a known name was deleted as a bad replica

**Fixed.**

**Found by:** the author of [unregistered writes](../writes-are-sources.md), by reading, and then a test, both models

**How it showed:** Other bytes were written under a known name, and that upload was open in the backup. After the restore its file was lost, with those bytes as its bad replica. They went once the file was mended.

**Cause:** The replaced catalogue may have confirmed such an upload, so its failure is a loss, and its path stays listed to be read again. Only an upload that merely failed left a record of an unregistered write.

**Fix:** The replica keeps its attempt's record to the end. The reaper then sends no DELETE, and puts the path on record as an unregistered write. The freeing of a name does the same with an open upload.

**Cost:** What Rucio's client left of a lost upload stays after the file is mended, like any other write of its that failed. `kestrel unregistered` shows it only from then on.

**Test:** `test_other_bytes_under_a_known_name_outlast_a_restore_and_the_mending_of_that_file` and the one after it.
