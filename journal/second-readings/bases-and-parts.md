# Second reading: the tests that incremental bases, the naming of standbys and the sizes of collections changed

A model that wrote none of them read each against the diff. None was eased.

| Test | Verdict |
|---|---|
| `write_wal` | As strict. It waits for the summary and checkpoints again, so the server still drops the WAL that its callers want gone |
| `test_confirming`'s stand-in for etcd | It gains the count of starts, and refuses a name whose count has moved. The assertions are the same, and one test is new |
| `test_events_in_an_outage` | The expected failure is now a test on real processes, which also asks that no event is missed. The other follows a message's new words, with the same exit code |
| `test_marks_model` | Stricter: all events together are now a test. The model's new step has a flaw of its own, which must give a breach |
| `test_upgrade` | Stricter: the later release widens `dids` too |
| `callers()` | The same count, which may be read on another machine |
| The known script of the proxy | Stricter: a failure in the warm-up counts too |
| The mutations `named-while-behind` and `serials-levelled` | Each removes the same condition, in the code's new words |
| `test_set_aside`: `rule_ids.forget`, `sizes.fold` | Each is one statement, with no item to set aside. A search reads what is not yet folded |
| `test_background`: `resized` among the passing tables | It is a queue. `collection_sizes` is not exempt |
