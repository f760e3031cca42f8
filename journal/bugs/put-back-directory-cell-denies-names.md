# A directory cell that was put back denied newer names

**Found by** the model that made [the fix for cell 0](put-back-cell-0-denies-newer-names.md).

**How it showed.** With `cells.directories`, every disk of such a cell went back. Names that were made since got 404, although their cells had them. Cell 0 did the same until one of its machines had started and heard from the name's cell.

**Cause.** Only cell 0 was compared with the others, and it answered meanwhile.

**Fix.** After a start, a directory denies no name until [every cell has vouched for it](../vouching.md). One that has gone back is closed.

**Cost.** If all of its servers restart while a cell is away, new names and 404s wait for that cell.

**Test.** `test_a_directory_that_is_put_back_denies_no_name_and_gives_none_out_again` in `tests/launcher/test_vouched_starts.py`, and `tests/cells/test_vouching.py`.
