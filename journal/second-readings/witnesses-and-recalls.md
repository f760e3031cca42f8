# Second reading: the tests that pulled witnesses, quicker syncs and reserved recalls changed

A model that wrote none of them read each against the diff.

| Test | Verdict |
|---|---|
| `faults/store_power.py`, and the silent syncer of `test_synced_uploads` | As strict. Their hooks return awaitables, since requests are now sent before any is awaited. The syncer still falls silent with the file open |
| `test_lone_witness` | The same constant, patched in its new module |
| `test_real_grid` | The fixtures have new fields, and the old cases the same verdicts |
| `test_reported_witness`, `test_returning_stores` | The old cases stay, beside new ones |
| `test_nothing_is_recalled_for_a_store_that_has_no_room` | Still exact: no recall, where there were two. The rule must still be met once there is room |
| The jammed tape, now in `test_links` | It has 60 s in all, where it had 60 s for the break and 40 s after it. The tape takes an hour, so only the way round passes, and its three copies are now counted |
| The simulation's `damage` | It damages as before outside the carousels' disk, which is new. It never leaves a carousel's copy as the only good one, so the simulation hardly tests that case |

Two conditions of [the model of a real grid](../real-grid-model.md) are easier than they were, by their author's account: the tenfold dCache and StoRM run 1,000 copies at once, and deletions after a run's end need no witness.
