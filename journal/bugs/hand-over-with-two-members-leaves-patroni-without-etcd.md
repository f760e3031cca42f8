# A replacement that failed at the hand-over stopped the two sound machines

**Found by** an independent test of the fixes to nodes, by a model.

**How it showed.** The other two founded etcd and stopped their servers. Their Patronis then waited until the third was back.

**Cause.** The heir handed over as soon as etcd had a majority. But a new etcd calls itself 3.0 until it has met all members, and Patroni cannot use that.

**Fix.** The heir goes on serving in its interim until that version has risen.

**Cost.** The hand-over may come some seconds later. Calls are served meanwhile.

**Test.** `test_an_heir_hands_over_only_to_an_etcd_that_has_met_all_three` in `tests/launcher/test_trusting_disks.py`. The tester's script required the
early hand-over. Our copy requires etcd's majority, gives the hand-over 10 s to happen, and then goes on as before.
