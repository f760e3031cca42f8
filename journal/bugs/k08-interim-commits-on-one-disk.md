# After a take-over, commits waited only for the survivor's disk (K8)

**Found by** a review of the documented limits, by a model, and reproduced by an independent test of old and empty disks, by a model.

**How it showed.** The survivor was cut from its one replacement, acknowledged 20 rules, and was lost with them.

**Cause.** The interim named no synchronous standby. A first fix named the replacements once one was in step. That left the time before, and the rest of a checkpoint that was then under way.

**Fix.** The survivor [waits for a second disk from its first public start](../take-over.md#how-many-disks-a-commit-waits-for), unless the operator says `--one-disk`.

**Cost.** Calls get 503 until one replacement has been cloned, and while that one is down.

**Test.** `test_at_no_step_of_a_take_over_is_a_write_acknowledged_from_one_disk` in `tests/launcher/test_take_over.py`.
