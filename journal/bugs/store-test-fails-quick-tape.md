# `kestrel store test` failed a sound tape that had archived its file

**Fixed.**

**Found by:** a run of CI on a busy machine, read by a model

**How it showed:** `test_each_passes_its_test[CTA]` failed once, with "Copy from CTA to HOME: failure: Remote side failed with status code 409". All other steps passed.

**Cause:** The test writes one file and reads it in three later steps. A tape may archive it meanwhile, and then refuses to serve it.

**Fix:** If such a step fails and the tape says that the file has left its buffer, the file is written anew and the step is repeated, up to five times. [A later fix](distant-tape-always-fails-its-test.md) also holds it on disk.

**Cost:** A few more small files on tape, which the test deletes.

**Test:** `test_a_sound_tape_passes_though_it_archives_the_file_meanwhile`. Its three cases failed without the fix.
