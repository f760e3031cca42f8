# Both standbys removed their disks just as the primary handed over to one of them

**Found by** a chance failure of `test_a_new_primary_that_has_never_fed_a_standby_is_replaced`.

**How it showed.** A new primary fed neither standby. After 30 s it named one as its successor and gave up its own disk. In the same second that standby, stranded for 30 s, removed its disk to be cloned again. No node would lead. If the standbys were first, both removed their disks, the primary could not hand over, and writes waited until it fed them.

**Cause.** A standby took itself for spare whenever it was not the named one. But while none is named, the two are what the catalogue would go on from. Two timers of 30 s decided between the two cures.

**Fix.** A stranded standby asks what the primary asks: could either of us succeed it? It is cloned only after 30 looks in a row have said no.

**Cost.** If the primary could hand over and does not, as when its watchdog is kept down, the clone begins after 30 minutes.

**Test.** The same test with `late`, in `tests/launcher/test_sick_node.py`. It keeps the primary's watchdog down until both standbys have been stranded for 30 s.

**What that left.** Both only looked, and then acted. If the other standby returned just after the last of those 30 looks, the primary could still name a disk that was about to go.
Now a standby first announces its clone in etcd, and that fails once a successor is named. A successor is named only if no announcement stands, or has come since the primary looked.
The standby withdraws it after ten more looks at which its Patroni answered, or its server was down. `test_no_disk_is_removed_beneath_a_hand_over_whichever_is_decided_first` forces both orders.
