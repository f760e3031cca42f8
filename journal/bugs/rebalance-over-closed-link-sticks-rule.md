# A rebalance picks a store that no link reaches, and a rule that was OK is stuck

**Open.** No fix has been tried.

**Found by** an independent test of daily operations, by a model.

**Kind:** broken promise. **Promises:** stores.md ("If less can move than you ask for, nothing does, and the error says how much could").

**Trigger:** Plain use. A rule for `OLD|NEW` is OK at OLD. The link from OLD to NEW is off, and there is no way round. Run `kestrel store rebalance OLD --bytes 6kB`.

**Expected:** A refusal that names the link. **Got:** "Moving 6 kB in 6 files off OLD", exit 0. Nothing moves, and the rule is `STUCK` at 6 of 12 for the 40 s watched. A rebalance has no `--cancel`.

**Runs:** 2 of 2, and once on three cells. **Control:** With the link on, the data moves.

**Cause:** `decisions/rebalancing.py:95`: `network.is_cut` only ranks a store lower, and never rules it out. **Same mistake elsewhere:** On that line a new site outranks a working link, so an unreachable store should also beat a reachable one at a site that has a copy (not run).

**A fix to try:** Leave out stores that have neither a link nor a way round, with a reason of its own in `Stays`.

**Test.** `tests/known/field/rebalance-over-closed-link-sticks-rule.py`, which is expected to fail.
