# `kestrel upgrade` from 0.5 closed the API's port for a moment

**Found by** an upgrade of three cells under calls, by a model. No release had it.

**How it showed.** Connections were refused for 0.3 s, where the manual promises 503. Rucio's client spends all its tries on a closed port at once.

**Cause.** The old API ends as soon as it meets the migration, and gives up its port. The process that stands ready to relieve it listened only once it had seen the migration and started.

**Fix.** That process listens before the migration begins, and connections wait there until it answers.

**Cost.** While a migration waits for its locks, some new connections wait too, although the old API could still have served them. A connection that the closing process has yet to greet is still cut off.

**Test.** `test_a_running_cluster_of_0_5_is_upgraded` connects every 50 ms. It was seen to fail without the fix.
