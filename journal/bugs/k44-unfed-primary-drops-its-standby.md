# A primary that fed nobody dropped its standby's name, and was never replaced (K44, K91)

**Found by** a test of ours, which was then changed to avoid it, and later by an independent test of stalls, by a model.

**How it showed.** No write for 90 s. Under load, 5 cuts of 25 were of that kind.

**Cause.** The standby had to have replayed all that it had flushed. If that ends inside a record, it never can. A restarted Patroni also forgot both
what it had seen of the standby, and whose name it had dropped.

**Fix.** The position is taken back to the end of the last whole record, by the primary's own WAL. To keep a name, the slot's position is enough. What
is needed to give it back lies in a file beside the data.

**Cost.** One run of `pg_waldump` a second while a named standby is not fed.

**Test.** The two tests that use `cut_inside_a_record` in `tests/launcher/test_confirming.py`. The test in `tests/launcher/test_sick_node.py` that had
been eased is as it was before.

**Not enough alone:** comparing with the received position. A standby that restarts reports the start of its segment.
