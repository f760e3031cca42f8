# One dead pool stops all deletions whose large witnesses lie on that store's healthy pools

**Known issue (stuck or slow).** One dead pool stops all deletions whose large witnesses lie on that store's healthy pools.

**Found by** a model that tested 0.6. No fix has been tried.

**How it shows.** A dCache has 600 files on a dead pool, and a rule that kept them elsewhere ends. Ten seconds later a rule ends at a third store, on 8 files whose witnesses the dCache serves well. None of these 8 is deleted in 120 s, against 3 s with no dead pool. It is the same with `--reader`, where one longer run had none in 240 s. The status did not say that deletions were held up.

**Cause.** `runner/reading_slots.py`, `ReadingSlots.turn`, as used by `Scratches._pull` and `Readers.vouch`. Each hanging reading keeps one of 32 turns for 30 s, the others wait in order, and a file that has failed comes back within a minute. So 600 dead files take over nine minutes a round. This is inferred from the code. The movers got a cure for this (`dead-pool-stops-whole-store`), and the reaper did not.

**Test.** `tests/known/deletion/dead-pool-holds-up-deletions.py`, which `make known` runs.
