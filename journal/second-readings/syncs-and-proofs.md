# Second reading: syncs, proofs and adopted paths

A model that wrote none of them read each changed test against the diff.

| Earlier test | Verdict |
|---|---|
| `test_a_syncer_that_wakes_after_another_has_listed_the_file_does_not_touch_it` | **Eased, and restored.** The late syncer's path is now gone, so it passed without the syncer's second look at its turn, and that mutation was missed. `test_a_syncer_that_has_lost_its_turn_does_not_touch_the_file_that_it_opens` catches it |
| `test_without_a_sync_it_settles` | Rightly changed, since a failed sync must not settle. But nothing then asked that an upload ends while its syncs keep failing, and [it does not](../bugs/slow-syncs-keep-upload-unsaved.md) |
| The silent syncer's test, and `test_a_check_from_before_another_took_the_turn_lists_nothing` | The first is stricter, since it demands a listed copy that survives a cut. The second still catches its mutation |
| `test_a_sync_that_overtakes_its_truncation_does_not_count` | Stricter |
| The two long copies of `test_witness_choice.py` | As strict. The same time passes, in steps, and `test_witness_proofs.py` has the leap |
| `test_last_look.py`, `test_packed_paths.py` | As strict. Each gains a step that the new rules call for, and keeps its assertions |
| `test_dooming.py`, `test_read_scopes.py`, `test_exclusive_stores.py` | Only inputs changed, or cases were added |
| The scripts' three harnesses | As strict. One pattern each follows the name to the end of the path. The scripts themselves are unchanged |
