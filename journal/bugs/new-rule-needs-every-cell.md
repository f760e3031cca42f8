# The form for a new rule needed every cell

**Found by** an independent test of the dashboard in Chromium, by a model.

**How it showed.** With cell 1 away, the page was only an error.

**Cause.** Its table of quotas needs all cells, and failed the whole view.

**Fix.** That table, and the look for lost files, say what is unknown and leave the form.

**Cost.** None.

**Test.** `tests/dashboard/test_whole_answers.py`: `test_a_silent_cell_is_named_and_holds_up_only_what_needs_it`.
