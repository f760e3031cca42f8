# Through the proxy, calls fail at full load

**Known issue (broken promise).** If a load of K = 100 begins all at once through a [HAProxy](../../docs/deployment.md#a-proxy-before-the-api) that has just started, some percent of the first calls time out. After that a kill seldom fails a call, but look-ups can take seconds. Kestrel's and Rucio's clients need no proxy.

**Found by** the mix with `--kill api`, whose load repeats no call.

**How it showed.** With the proxy on the cluster's own idle 32-core VM, 2 to 12% of calls failed, and as many in the warm-up. At K = 2, 6 of 8,305 lost their connection when a process was killed.

**Cause.** Inferred, since the cures were timed only together. HAProxy ran a thread for each of the cluster's cores, look-ups had too few connections, and three repeats could all take kept connections to a dead process.

**Fixed in part.** With [limits on threads and connections](../no-call-fails.md#a-dead-api-process), 0, 3 and 0 of 334,000 failed around both kills, but 3 to 6% in the warm-up.
The proxy logged few of those, so we infer that they waited in the load for a connection, while its queued writes held all the others. A proxy on a machine of its own has not been run.

**Test.** `tests/known/load/proxy-fails-calls-at-full-load.py` makes that run. It needs 32 idle cores. The script itself has been run only at K = 2.
