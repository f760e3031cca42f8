# An upload of which every file was refused left a rule on its new dataset

**Found by** an independent test of the clients, by a model.

**How it showed.** Nothing was uploaded, but the rule stayed, and would have drawn a later upload's files to its store.

**Cause.** A new dataset is made with its rule, so that a killed upload leaves no file without one.

**Fix.** The client removes that rule if the dataset has stayed empty, and states it again if another job's file has come meanwhile.

**Cost.** The empty dataset stays, since erasing it would spend its name. `rucio upload` gives no rule to a dataset that exists.

**Test.** `tests/cli/test_single_failures.py`, `test_an_upload_of_which_every_file_is_refused_leaves_no_rule`.
