# A large witness could be copied again and again, with nothing deleted

**Fixed.**

**Found by** a test whose clock leapt during every check. Two causes were then forced.

| Cause | Fix |
|---|---|
| A copy within the store that took over 30 s sent the deletion back to its queue. Behind a backlog of over three minutes, the reading was too old by then, and was made again | The reaper looks at the file again at once, and asks the witness for a byte |
| The verifier made a scratch copy for each reading, however many were waiting to be deleted | Beside two, it reads the bytes itself |

A witness that takes over 30 s even to serve one byte still lets nothing go. That is the promise, and it now costs no room.

**Tests.** `test_a_copy_that_outlasts_a_witnesss_validity_is_used_at_once` and `test_scratch_copies_that_are_not_deleted_do_not_pile_up` in `tests/audit/test_lone_witness.py`. Both fail without the fixes.
