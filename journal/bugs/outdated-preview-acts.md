# The button under a preview that was out of date still acted

**Found by** a model that tested 0.6.

**How it showed.** In a browser: 60 days were previewed for a rule, somebody gave it "delete after 5 years", and the button had the data erased in 60 days. A removal began an erasure, and a move dropped two tape copies. The commands that ask first had the same gap.

**Cause.** The change said nothing of what its preview had seen.

**Fix.** A dry run names the state that it saw, and the change gives that name back. See [previews](../previews.md).

**Cost.** A dry run, and a change that names a state, look for the orders on the data once more. `kestrel rule update --lifetime` makes a dry run first.

**Test.** `tests/cli/test_asking_first.py`, and `test_the_button_under_a_preview_that_is_out_of_date_changes_nothing` in `tests/dashboard/test_managing_rules.py`.
