# The deletions of a large file kept outdating each other's readings

**Found by** a model, in the stores' logs of [the real grid](../real-grid-model.md). Three of 14,743 deletions had not ended after three minutes, and one file was copied within its stores eight times.

**Cause.** A copy within a store that took over 30 s was stale by its end. Its reading was recorded, and the deletion then rested on that record.
But [a newer task outdates such a record](older-task-dates-a-deletion.md), and every scratch copy has a task. So where two spare copies bore witness for each other's deletions, each reading could void the other's.
The test shows that mechanism. That the three cases came this way is inferred from the order of their copies.

**Fix.** After a long copy the witness must show again, as after a reader's long reading. The deletion then rests on its own reading, and the scratch copy goes in the same commit.

**Test.** `tests/transfers/test_witness_choice.py`: `test_a_long_copy_within_a_store_counts_though_another_task_was_queued_meanwhile`.
