# An upload of which every file was refused left a rule on its new dataset

**Known issue (broken promise).** An upload of which every file is refused leaves its new dataset, and the rule on it. That rule draws later files to its store.

**Open.**

**Found by** an independent test of the clients, by a model.

**How it showed.** Nothing was uploaded, but the rule stayed, and would have drawn a later upload's files to its store.

**Cause.** A new dataset is made with its rule, so that a killed upload leaves no file without one.

**Tried and undone.** The client removed the rule if the dataset had stayed empty. That [took rules that others counted on](refused-upload-takes-others-rule.md), which is worse.

**Left to try.** Have the catalogue make the rule with the dataset's first upload that is opened.

**Test.** `tests/cli/test_single_failures.py`, `test_an_upload_of_which_every_file_is_refused_leaves_no_rule`, which is expected to fail.
