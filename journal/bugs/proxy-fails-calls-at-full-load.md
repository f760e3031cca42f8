# Through the proxy, calls fail at full load

**Known issue (broken promise).** At K = 100, with [HAProxy](../../docs/deployment.md#a-proxy-before-the-api) on the cluster's own machine, about 3% of calls fail, even while nothing is down. At light load, a few can still fail when a process is killed. Kestrel's and Rucio's clients need no proxy.

**Found by** the mix with `--kill api`, whose load repeats no call.

**How it showed.** In one run of 24 s on an idle 32-core VM, 11,761 of 375,913 calls failed, and about as many in the warm-up, before anything was killed. The slowest look-up took over 10 s.
Without the proxy, and with only the primary killed, none of 380,780 failed. With the proxy and both kills, none of 80,736 failed at K = 20.
But at K = 2, with one API process on a busy machine, 6 of 8,305 lost their connection to the proxy, and none in the warm-up. Each of these is one run.

**Cause.** Not traced. HAProxy binds a call to the connection that it opens for it, and a busy API greets only 50 new connections a second. So we suspect that calls wait for handshakes.
The six may have another cause, such as three repeats that all take kept connections to the dead process. We do not know at which kill they failed.

**Not fixed.** [What was tried](../no-call-fails.md#a-dead-api-process) brought it down from over 80%. A limit on the writes' connections is next. A proxy on a machine of its own has not been run.

**Test.** `tests/known/load/proxy-fails-calls-at-full-load.py` makes that run. It needs 32 idle cores. The script itself has been run only at K = 2, as above.
