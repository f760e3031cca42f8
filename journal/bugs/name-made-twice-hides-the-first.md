# A name that was made twice while the directory was put back hid the first

**Found by** an independent test of put-back disks, by a model.

**How it showed.** A directory's disks were put back, and it was not yet closed. A name that it had forgotten was made again in another cell, and from then on led to only one of the two.

**Cause.** The directory is the only judge of who has a name, and gave names out before it had been compared with the cells.

**Fix.** After a start it grants none until [every cell has vouched for it](../vouching.md), and a claim from before the start is made again.

**Cost.** New names wait for all cells after such a start. Twins that 0.5 or earlier made stay as they are: `kestrel check` reports them, and a restore [renames a hidden collection](upload-joins-hidden-dataset.md).
Both were confirmed and may differ, so neither can be dropped, and a file's paths are made from its name.

**Test.** `test_whatever_directory_goes_back_no_name_is_denied_or_made_twice` and those after it in `tests/cells/test_vouching.py`.
