# A call that a swamped cell refused had written there

**Found by** an independent test of lines and registrars, by a model.

**How it showed.** Of two items for that cell, one was written and the call was then refused. By reading, a refusal without a wait would have said "Nothing was changed".

**Cause.** Only the first item stood in line, and the refusal's words were chosen before the others had run.

**Fix.** All of a call's items for one cell share one verdict. A write that is refused after its first line says only that it is safe to try again.

**Cost.** That is also said of some writes that changed nothing.

**Test.** `tests/cells/test_api_frame.py`, `test_a_call_that_one_cell_refuses_does_nothing_there_and_denies_no_change`. Seen to fail without the fix.
