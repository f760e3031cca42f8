# Second reading: a site's own server, safe defaults, access and recovery

A model that wrote none of these changes read each changed test against its diff. No limit, timing, workload or seed was eased.

| Test | Change | Verdict |
|---|---|---|
| `test_import_again`, a grid file lifts no pause | Ends the wait by SQL, since the setting is now refused | As strict. Only its set-up changed |
| `test_steering`, half done | Exit 1 now needs `--again`, and 75 is expected without | Stricter: both forms are checked |
| `test_steering_crossed`, `outside/users.py`, `support/operating.py` | Pass `again` | As strict. Without it they would move less |
| `test_two_clusters`, the first; `test_mix` | More assertions | Stricter |
| `test_last_release`, a new cluster | Stops the old cluster first | As strict. An earlier test had only happened to leave it running, and a trial has its own test |
| `test_last_release`, `support/released.py` | `erase --yes` for 0.5 | As strict. Only set-up |
| `test_restore` (two), `test_after_restore`, `test_restoring_blind` | Expect the note on root's password | As strict. The other notes are still compared exactly |
| `test_roots_password`, written down | Always a new password, and "second" is refused too | Stricter |
| The two expected failures of root's password | Moved, and pass | As strict |
| `test_restoring_further` (two) | No longer empty the hashes to force a renewal | As strict, since every restore renews |
| `test_what_is_acknowledged_while_a_restore_runs…` | Calls as another administrator | As strict: both calls must still succeed and hold. Root's calls now fail by design |
| `support/cluster.py`, `faults/restoring.py` | Root's client reads its password anew | Follows the mechanism. It hides nothing, since old passwords are tried by `client_as` |
| `test_taking_access_away` (two) | Add lifts | The first is stricter, since no token may revive before or after the lift. The second only cleans up |
| `test_rule_changes`, `test_ways_back_in`, the twin in `test_mending` | Expected failures pass, with more assertions | Stricter |
| `test_enrolment`, two callers of `refill`, the expected failures of k12 and the quota | Renames and shared set-up | As strict |
| The script of k13 | Now a strict expected failure in the rig | Stricter on the loss, which the script let pass if it was listed |
| `test_restoring_blind`, a lost cluster | The reader stops the old cluster, whose answers made the restore a trial | As strict. It had failed, and no assertion changed. Nobody else has read this change |
