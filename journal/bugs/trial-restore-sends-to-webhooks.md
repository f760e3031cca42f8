# A restore that was only tried out sent its events to the real receivers

**Found by** an independent test of webhooks and rights to register, by a model.

**How it showed.** A backup was restored into a second cluster, which at once sent to the backup's webhooks, signed with the real secrets. A workflow could so be told that a rule was complete when only the trial had its copies.

**Cause.** A webhook and its secret came back with the catalogue, and nothing held them.

**Fix.** A restore pauses each webhook that the replaced catalogue was not sending to, until deletion is resumed or the webhook is given a URL. Sending nothing whenever deletion is paused would be simpler, but an ordinary pause would then stop every workflow.

**Test.** `tests/operations/test_workflows.py`, `test_a_restore_that_may_be_a_trial_sends_nothing_to_the_real_receiver`.
