# After a reboot, another program's process was taken for ours

**Found by** an independent test of failover, by a model.

**How it showed.** `kestrel up` waited for ever for it to end, or as root killed it.

**Cause.** A process was known by its id and its start since boot, within 2 s, but not by which boot.

**Fix.** The roster has the boot's id and the namespace of process ids, and starts must agree to the tick. An earlier release's
roster counts only if it was written since the boot.

**Cost.** None.

**Test.** `tests/launcher/test_belonging.py`, `test_what_was_left_is_ended_only_if_it_is_of_this_boot`. Seen to fail without the
fix. The reproducing script is clean.
