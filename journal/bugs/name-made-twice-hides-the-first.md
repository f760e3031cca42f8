# A name that is made twice while the directory is put back hides the first

**Known issue (wrong answer).** A name that a put-back directory has forgotten can be made again in another cell. It then leads to only one of the two. Both are kept, and `kestrel check` reports them. A [restore](../../docs/backup.md) renames a hidden collection, but not a file.

**Open.**

**Found by** an independent test of put-back disks, by a model.

**How it shows.** A directory's disks are put back, and it is not yet closed. A name that it has forgotten is made again in another cell. From then on the name leads to only one of the two.
The other keeps its rules and copies. The restore lists such names, and [renames a hidden collection](upload-joins-hidden-dataset.md). A hidden file stays so, and `kestrel check` fails on it.

**Cause.** The directory is the only judge of who has a name, and is [compared](put-back-cell-0-denies-newer-names.md) only when a machine of cell 0 starts.

**Weighed.** Both were confirmed and may differ, so neither can be dropped. A file's paths are made from its name, so renaming one must move its copies. Not built.

**Test.** `test_a_directory_that_went_back_gives_no_name_out_twice` in `tests/cells/test_mending.py` is expected to fail.
