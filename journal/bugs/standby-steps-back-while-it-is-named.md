# A standby whose disk stepped back while it was being named could lead without a write

**Found by** the model of `tests/unit/test_marks_model.py`, once it took a promotion and a step back together.

**How it showed.** The primary sees that the new standby has all, and is paused before it tells etcd. That standby restarts on an older disk, and is not compared, since it has no name yet.
The primary then names it, and dies. The standby leads without an acknowledged write. It was never seen on real servers.

**Cause.** The name rested on a look at a run of the server that had ended.

**Fix.** Etcd takes a name only if that node's last start is still the one that the primary knew before it wrote the WAL that the standby has confirmed.
And it takes a start only if the names are still those under which the disk was found fit. So one of the two always sees the other.

**Cost.** One small commit and one more look for each naming.

**Test.** `test_a_standby_that_starts_again_while_it_is_being_named_must_first_confirm_anew` in `tests/launcher/test_confirming.py`, and the model's flaw "a start goes unseen".
