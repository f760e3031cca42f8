# A dry run was silent on a sick source

**Found by** a model that tried the dashboard in Chromium.

**How it showed.** It said only that the rule would be accepted, and the rule was stuck 9 s later.

**Cause.** It had its own idea of a store that can be read, which left out sickness. [The earlier fix](dry-run-silent-on-room-and-source.md) was tested with a switch.

**Fix.** It asks `closures`, as the explanation of a stuck rule does, for destinations too.

**Cost.** By reading, it goes by one cell's breakers. So it can lack the warning while only another cell has found the store sick.

**Test.** `tests/dashboard/test_whole_answers.py`, `test_a_dry_run_warns_of_a_source_that_is_sick`.
