# After a power loss of both holders, a primary with a full disk keeps the standby waiting

**Open.** Left so on purpose. `tests/known/test_catalogue_nodes.py` shows it, as an expected failure. That keeps the primary's etcd member down:
in one run the primary could start once that had died, presumably in room that it freed.

**Found by** a model that read the code, as a lead.

**Cause.** Failed starts are not counted while a disk is full. So the primary goes on answering that it is ahead, and the standby lets it lead first.

**Why it stays.** The standby cannot tell WAL that it never confirmed from WAL that its own disk has lost. If a full disk answered "of no use",
a standby that had stepped back would lead, and the only disk with those writes would be rewound. With no standby named, the same count would
set a sound disk aside. Making room ends the wait, and the manual says so.
