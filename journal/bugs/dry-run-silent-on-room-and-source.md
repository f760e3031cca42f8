# A dry run was silent on room and on sources

**Found by** an independent test of the dashboard in Chromium, by a model.

**How it showed.** It said only that the rule would be accepted, for a store with no room or data whose only store was down. The rule was stuck within seconds.

**Cause.** The planner knew both, and the plan did not keep them.

**Fix.** The plan keeps its stores' room and where the data lies. Each answer with a plan notes a store that is too small, and one that is needed and cannot be read. A file's page shows its stores' trouble.

**Cost.** Sources are judged by totals, so there is no note if the readable stores have as many bytes as the data, though some files are not among them.

**Test.** `tests/dashboard/test_whole_answers.py`: `test_a_dry_run_warns_of_too_little_room_and_of_a_source_that_cannot_be_read`.
