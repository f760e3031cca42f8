# A load at the machine's limit can collapse as it begins

**Known issue (stuck or slow).** If a load near all that a machine can carry begins at once, some percent of calls can fail, and rules of a few seconds' lifetime can end before they are met. At K = 170 on 32 cores, one run in six began so. A starved cluster can also take live stores for down. Begin with less, or give it more cores.

**Found by** [the mix](../taking-turns.md#the-runs), which starts its whole load at once on new processes, and repeats no call.

**How it showed.** Half of the runs at K = 170 had [a patch](../taking-turns.md#turns) that is not in use.

| Run | Failed calls | Copies |
|---|---|---|
| K = 170, the worst of six | 51,854 | 13,115 came late or never |
| The other five | 0 to 24,155 | At most 10 did |
| K = 100, before [the last fixes](busy-links-fall-behind-at-the-start.md). The VM's cores waited 629 s for their host | 53,375 of 400,562 | The oldest waited 50 s |
| K = 100, five more runs in turn with that one, three of them with those fixes. They waited up to 220 s | None | None waited over 2.4 s |

In four runs at K = 170, a rule of 2 or 6 files on a most popular dataset also took over 12 s.

Starved runs have also [taken live stores for down](../../docs/performance/one-machine.md#five-minutes), so that look-ups gave no URL there. The stand-ins share the starved cores, and may really have stopped answering. That is not traced, and the test does not look for it.

**Cause.** Not traced beyond those fixes. K = 170 fills 27 of 32 virtual cores, so little is left to work off the backlog of a cold start. The mix counts a copy whose rule has expired as never made, so a slow start shows as copies that never end.
The tiny rules may have [waited for another store's copy](../../docs/links.md), which is bounded at two minutes. That is a guess.

**Tried.** To show it small, with K = 8 on a machine that other work had filled. The cluster got half of the CPU that it needed, and 18% of calls failed. Copies rose and fell with the other work, from 3 to 302 a second, so it showed starvation and nothing that outlasts it.

**Test.** `tests/known/load/cold-start-at-the-limit-falls-behind.py` makes up to six runs. It needs 32 idle cores. The script itself has been run only at a small K.
