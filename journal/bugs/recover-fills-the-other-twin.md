# `kestrel recover` can put a dataset's files in another of the same name

**Known issue (loss).** If a dataset's name was made twice, and a restore takes one of the two away altogether, the [recovery](../../docs/backup.md) puts its files in the other without a word. They then have that one's rules.

**Partly fixed.**

**Found by** an independent test of the fixes to restores and the upgrade, by a model.

**How it showed.** A dataset's name was made twice, and the second had files in cell 0. The restore of cell 0 [renamed it](upload-joins-hidden-dataset.md).
`kestrel recover` put those files in the first dataset, out of their rule, and said nothing.

**Cause.** It finds a dataset by the name that the replaced catalogue has.

**Fix.** It first asks the dataset's home whether that id now has the name that a restore gives it.

**Cost.** With several cells, one more read for each dataset in a page of memberships.

**What is left.** A twin that only the restored cell had is gone, and so is not renamed. Its files go into the other.
Ids alone cannot tell that case from a lost dataset that its owner has made again, which should get its files back.
By reading, the steps that compare a replaced catalogue's orders and flags, such as `monotonic`, also still go by name.

**Tests.** In `tests/cells/test_mending.py`: `test_a_lost_file_goes_back_into_the_renamed_dataset_that_had_it`. `test_the_files_of_a_lost_dataset_do_not_go_into_its_twin` is expected to fail.
