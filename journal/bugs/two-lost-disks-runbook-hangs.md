# After two lost disks, the manual's steps gave a cluster that never started

**Found by** an independent test of the catalogue's fixes, by a model.

**How it showed.** All three machines said only that they were waiting for the catalogue.

**Cause.** The survivor's etcd knew the other two members, and rightly let neither in. The manual said to keep that folder, and
the wait was silent.

**Fix.** The manual says to move the survivor's folder aside whole, which also keeps its disk. A member that waits says so, and
what to do.

**Cost.** None. Kestrel does not found a catalogue beside a disk that may hold more than the backup.

**Test.** The reproducing script, with the survivor's folder moved aside as the manual now says, restores every rule. It has no test in
the suite.
