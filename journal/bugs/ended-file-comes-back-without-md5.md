# A file that had just ended came back without its MD5

**Found by:** a full CI, in which `test_every_write_stays_or_has_a_verified_equal_and_its_figures_can_be_registered` met a registered file with no MD5, though every registration had stated one

**Cause:** Asked for a path to write, the API looks the file up, and then opens an upload with its size and adler32. If the file was abandoned in between, that made it anew, with the figures that had failed and no MD5.
The run's logs were gone. This is the only way that the code shows to such a file, and it was then forced.

**Fix:** That upload cannot make a file. The caller gets a path as for any name that is not registered.

**Cost:** None.

**Test:** `tests/cells/test_names_api.py`, `test_a_path_to_write_does_not_bring_back_a_file_that_has_just_ended`.
