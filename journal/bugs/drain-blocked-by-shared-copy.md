# A drain was blocked when two rules shared the copy at its store

**Found by** an independent check of a record of clients' requests, by a model.

**How it showed.** One rule moved, and the other was refused with "would leave one fewer", though there had been one copy.

**Cause.** Once the first rule's lock at the store had gone, nothing showed that its new copy stood for the shared one. (A twin's refusal, the other cause, went with the rewording of twins.)

**Fix.** The evaluator notes each rule that has a lock at a draining store. That rule's copies which are newer than the drain may be shared.

**Cost.** A row for each such rule, until it is dropped. A rule that leaves two stores at once is still taken for a stranger, which errs towards more copies.

**Test.** `tests/transfers/test_drained_neighbours.py`, `test_rules_that_shared_a_copy_go_on_sharing_though_one_has_moved_already`. Seen to fail without the fix. The script that showed it now passes.
