# A rebalance that a rule's `--source` prevents says that the rules allow no other store

**Open.** No fix has been tried.

**Found by** an independent test of daily operations, by a model.

**Kind:** wrong answer. **Promises:** stores.md ("the error says how much could and what holds the rest").

**Trigger:** Plain use. A rule for `ONE|TWO` with `--source ORIGIN` is met at ONE, and ORIGIN's copy has since gone. Run `kestrel store rebalance ONE --bytes 6kB --dry-run`.

**Expected:** The data moves to TWO, or the refusal names the rule's source. **Got:** "the rules allow no other store of that type that lacks a copy". That is untrue: TWO is allowed, empty and well. The table of conditions in stores.md does not mention sources either.

**Runs:** 2 of 2, and once on three cells. **Control:** Without `--source`, it would move to TWO.

**Cause:** `decisions/rebalancing.py:106-107` returns no stores when no allowed source has the files, and line 90 reports any empty list as `NO_STORE`. **Same mistake elsewhere:** None seen.

**A fix to try:** A reason of its own, such as "a rule's source no longer has the files", and a row in the table.

**Test.** `tests/known/field/rebalance-blames-stores-for-rules-source.py`, which is expected to fail.
