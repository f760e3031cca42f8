# While a tape drained, new files of a rule for a disk and a tape got no copy

**Found by** an independent test of the fixes to tape copies, by a model. It was never released.

**How it showed.** A rule had its copies on a disk and on a draining tape with no heir. A file that joined the dataset did not even get the disk copy.

**Cause.** [A fix](new-file-waits-behind-draining-tape.md) bred it. The file was placed alone, that was refused, and it had no stores of its own to keep.

**Fix.** Such a file then gets the stores that its dataset has.

**Cost.** None known.

**Test.** `tests/catalogue/test_unasked_moves.py`, `test_a_new_file_gets_the_disk_that_its_waiting_dataset_has`.
