# A directory cell that waited for another held calls for 30 s, and blamed the wrong one

**Found by** a model that tested [vouching](../vouching.md), by starting a deployment without one cell.

**How it showed.** Cell 0 and the directory cell had both started, and cell 1 had not. `kestrel dataset create` took a minute, and said that cell 0 was away or too busy.

**Cause.** No directory cell was looked at before cell 0 had been vouched for. So it seemed to wait only for itself, and as it answered, each call tried again until its patience ended.

**Fix.** A directory cell waits for the cell that cell 0 waits for. Until it has been looked at, it waits for cell 0.

**Test.** `test_a_directory_cell_names_the_cell_that_cell_0_waits_for` in `tests/cells/test_vouching.py`.
