# A sound tape that archived faster than a few requests take never passed its test

**Fixed.**

**Found by:** an independent test of stores, links and the stock client, by a model

**How it showed:** A tape stand-in with `delay = "120ms"` failed `kestrel store test` every time with "the file is only on tape", and then got no rules.

**Cause:** [An earlier fix](store-test-fails-quick-tape.md) wrote the file anew and ran the same race again. It also left out the copy at a peer that is a tape.

**Fix:** Once a tape has been quicker than a step, each file that the test is to read there is staged, and so held on disk. The holds are released before the files are deleted.

**Cost:** Such a test waits up to 30 s for staging.

**Test:** `test_so_does_one_that_archives_each_file_at_once`. Its three cases failed without the fix.
