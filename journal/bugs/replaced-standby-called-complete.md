# A take-over called a standby complete that had just been replaced

**Fixed.**

**Found by** a model, from reading, and shown on three nodes.

**How it showed.** The synchronous standby's machine froze, the third node took its role and confirmed a write, and both others were lost. The standby woke, and `kestrel take-over` called it complete.

**Cause.** What a node last heard counted for 10 s, whether or not it ran meanwhile. But it is replaced after 0.3 s.
Its role was also read from its own etcd member alone, which may be behind although the watchdog has heard of the change from another.

**Fix.** The watchdog notices its own pauses. One that was long enough for a replacement, since it last heard from the others, makes the survivor doubtful. Of the two words on its role, the later counts.

A survivor that ran, but was cut off first, still cannot know whether the others worked on: it receives the same either way. So it is [doubted too](cut-off-survivor-called-complete.md).

**Test.** `tests/launcher/test_last_contact.py`.
