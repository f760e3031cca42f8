# `kestrel recover` could put a dataset's files in another of the same name

**Fixed.**

**Found by** an independent test of the fixes to restores and the upgrade, by a model.

**How it showed.** A dataset's name was made twice, and a restore [renamed](upload-joins-hidden-dataset.md) one of the two, or took it away altogether.
`kestrel recover` put its files in the other, under that one's rules, and said nothing.

**Cause.** It found a dataset by the name that the replaced catalogue has. A first fix looked only for a renamed one.

**Fix.** It fills [only the dataset with that id, or one that it made for that id](../recovering-datasets.md). Otherwise it makes `NAME.recovered-ID`, and says so.

**Cost.** An owner who has made the dataset again must attach the files.

**Tests.** In `tests/cells/test_mending.py`: `test_the_files_of_a_lost_dataset_do_not_go_into_its_twin`, which was an expected failure, and the two after it.
