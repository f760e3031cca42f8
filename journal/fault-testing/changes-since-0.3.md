# Are the changed fault tests as strict?

A reading of every change to `tests/faults` since 0.3, by a model that wrote none of them. Three had let something through, and are tightened.

| Change | As strict? |
|---|---|
| `test_clock.py`: waits for a recorded gap, and has no expected failure | Yes. The scenarios and the hour's bounds are the same, and two failures became assertions. The case "not rebooted" went with the record of boots |
| There, `look_now` forces a look | Yes, and it now also fails if there is no task to force |
| There, the movers are held while an upload settles | **Not quite.** They were let go before the last step, so a guard copy could confirm the upload, and a settling that never ended would pass. They are now held to the end |
| A write-off may succeed for good bytes, which must stay and come back | **Not quite.** "Back" meant only "not among the written-off", which a file that Kestrel has forgotten is too. The census now looks each one up, and it must have a replica |
| The planted `blind_write_offs` became `final_write_offs` | Yes. The check that the first took out is gone |
| A store that is down has no URL in a look-up | **No.** The checker went by URLs, so such replicas had dropped out of P1 without any change to it. The store must now have had the file |
| The workload spoils no copy at such a store | Yes. It has no path to spoil, and crashed before |
| A move carries its source's bytes, window and excuses | Yes. The window is judged by the earlier of the two times, and a move onto a written path is a second write |
| An upload's own copy is the one that was moved from its path | Stricter than the guess by time, which stays for stores that copy |
| The frozen migration is no longer additive, and deletes its own row | Yes, for SQL. No fault freezes a step in Python, which holds its locks across round trips |
| A failed run keeps its folder, gathers the stores' logs, and names the faults that it left out | Yes. Seeds, lengths, loads and exit statuses are unchanged |

The checker still excuses timers under a wrong clock by the whole error, as in 0.3. The [one clock](../one-clock.md) needs only ten seconds for each jump, so it could be stricter.

With the tighter checks, the suite's run of 75 s and a wide one (seed 14401, 90 s, K = 0.3, 51 faults, 54 write-offs of good bytes) had no breach.

A second reader found that the three tightenings ease nothing, and that the two planted breaches escape the earlier checker. The clock test was read, and not run.
One gap was left, and is closed: an answer whose replicas all lacked a URL was not checked for the file's size and checksum.
