# A proxy hid the distance to the catalogue, and the API took that for overload (K57)

**Found by** a review of the documented limits, by a model.

**How it showed.** At 100 ms, calls took up to a minute, and in one run of two 21 of 200 jobs failed. See [lines.md](../lines.md).

**Cause.** Lines and deadlines allowed for the round trip as the kernel had timed it, which is that to the proxy.

**Fix.** A process also times an empty statement at each server, and takes the least time ever seen. Overload cannot raise that. One that starts under load may begin too high, so a time counts only if the process was idle meanwhile, and every heartbeat can lower it.

**Cost.** One more statement for each process and start of a server, or three if it is far. Under 10 ms is taken for none.

**Test.** `tests/api/test_lines.py`. It shows the right distance. The slow calls were not run again.
