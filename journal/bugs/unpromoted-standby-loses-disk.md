# A standby that died just before its promotion had its good disk set aside

**Found by** a model that read the code, as a lead.

**How it showed.** With the old primary lost as well, only one usable disk was left, no successor could be named, and the
catalogue stayed down.

**Cause.** Patroni notes a new primary in etcd before it promotes it. The third node was ahead with WAL that nobody had confirmed,
and a "former primary" that is behind was taken to have stepped back.

**Fix.** A disk that is still a standby's, on the same timeline as the others, is kept. Once both others have answered, it names
the one that is furthest ahead, and follows it. That is right even if it did step back.

**Cost.** It waits for both answers, as before.

**Test.** `tests/launcher/test_returning_disks.py`, `test_a_standby_that_dies_just_before_its_promotion_keeps_its_disk`, which
writes Patroni's note itself. Seen to fail without the fix.
