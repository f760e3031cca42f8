# A second owner's erasure of a dataset saved the files that the first one's would have taken

**Found by** an independent test of erasures and rules, by a model.

**How it showed.** The scope's owner erased a dataset, and then its maker did. Her file stayed, at her cost.

**Cause.** Only the last order outlived the dataset, and judged its files.

**Fix.** Every order that has begun stays until the dataset is empty. A file that only one of the others takes gets an erasure of its own.

**Cost.** Such a file goes a window later, since its order may have joined the erasure just before that became final. A cell that is restored repeats only the last order, and keeps these files.

**Test.** `tests/catalogue/test_several_orders.py`, `test_a_second_owners_erasure_leaves_the_firsts_its_files_and_them_a_window`.
