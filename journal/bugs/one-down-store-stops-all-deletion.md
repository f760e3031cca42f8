# Once every store has been closed for writing, one store's downtime stops deletion at the others

**Open.** No fix has been tried.

**Found by** an independent test of the fixes to stores, by a model.

**Harm:** hangs, unseen: `status` says "All is well" and "No work is waiting", `deletion status` says "running". **Promise:** S11, D1, B6.

**Commit:** 6ea243eb. **Kind:** NEW, caused by 7029d444. Passes with `--control` and on 198365fd (`--04`). Default settings.

**Trigger:** `store set --no-write` on A, B and C, and then `--write`. Later C has a downtime. B's spare copy, whose witness is at A,
is unlisted but stays on disk until C's downtime ends. storage.md states the rule, but nothing shows the wait, and nothing ends the state.

**Cause:** `_is_vouched_for` (runner/successors.py:77) needs a store with `last_opened < first_closed`, or else all others.
`first_closed` is never cleared, and `_ask_all` leaves out a store in downtime even if it answers. Migration 1381 gives all old stores `first_closed = 1`,
so by the code, after an upgrade it is enough that each store has been switched once, at any time (`--upgrade`, not run).

**A fix to try:** Let a closing lapse once no kept backup can have it, or accept any few others' word. Show the wait in the status.

**Test.** `tests/known/stores/one-down-store-stops-all-deletion.py`, which is expected to fail.
