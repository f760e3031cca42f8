# Letting a node that waits answer for its disk

**The problem.** Testers lost 20 of 20 acknowledged rules in several ways that share one cause. Every check of a disk rested on etcd. Where etcd could not be asked, at a founding,
in a take-over and in its interim, the only question was whether the other node's PostgreSQL answered. A node that is careful runs none, so silence meant "down" or "new".

| Option | Outcome |
|---|---|
| Mark a deployed folder as a founder's or a replacement's | Not built. Both are the same copy from `site/machines/`, and folders of 0.4 have no mark |
| Ask through etcd, as the disk check does | Not built. Each of these bugs has no majority, or one that is itself stale |
| A port of the watchdog's own | Not built. Every firewall and every stored plan would need it |
| Answer at Patroni's port while no Patroni runs, and at etcd's while its member has no log | Chosen (`launcher/ha/words.py`). It is free just then, already open between the nodes, and has the right certificates |

A node's word has its era, whether it has a copy of the catalogue, where that ends, and whether its etcd member is blank. It is read from the disk for each question. It serves four judgements:

| Judgement | Rule |
|---|---|
| May a member with no log vote? (`etcd._is_new`) | Both others must be blank, or have never seen it run |
| May this node take over? (`take_over.objection`) | None that is up may lead, be ahead, or be unable to say |
| May the heir serve? (`heirs.hindrance`) | No follower may be ahead, and the disk must reach the mark in the machine's folder. Once commits have waited for a follower, that must answer |
| Has there been a take-over? (`words._heed`) | Only a node that has a copy is believed, since the answer costs the asker its disk |

**A wrong guess.** One function asked PostgreSQL first, and the port only if that was silent. But PostgreSQL cannot say whether etcd is blank, so after a take-over, with all three servers up, no new etcd was founded.

**A trap.** A connection that was in its TLS handshake when the node stopped answering stayed open. Whoever kept it alive was told for ever that there is no Patroni. Each answer now closes its connection.

**What is not covered.** Positions are compared, not contents. A snapshot that was once started by hand has WAL of its own, and can seem ahead. And for the second between the last look and
Patroni's start, the disk is assumed not to change.
