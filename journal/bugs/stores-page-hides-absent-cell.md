# With a cell away, every store looked empty

**Found by** an independent test of the dashboard in Chromium, by a model.

**How it showed.** The Stores page and `kestrel store list` had blank figures and named no cell. An open Quotas or Usage page stayed unmarked for 30 s.

**Cause.** `/v1/stores` gave nulls without the reason. Pages that reuse an answer asked only whether cell 0 was ready.

**Fix.** Each store has `silent_cells`, which the page and the command name. Those pages ask for the status.

**Cost.** None.

**Test.** `tests/dashboard/test_whole_answers.py`: `test_a_silent_cell_is_named_and_holds_up_only_what_needs_it`.
