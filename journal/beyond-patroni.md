# What Kestrel adds to Patroni

[The manual](../docs/failover.md) says what an operator sees. This page lists each safeguard with its test, what makes a failover quick, and the signs by which a node steps out.
[Failing over in seconds](failover.md) says how they were found.

## What Patroni alone would get wrong

| Danger | What Kestrel does | Test in `tests/launcher/` |
|---|---|---|
| A deposed primary still answers reads, and a cancelled commit is visible before it is replicated | It gives no answer, and no store is touched, before a commit on the same connection has reached the standby. A process gives up by dropping its socket | `test_a_primary_that_outlives_its_patroni_gives_no_answer` |
| A primary that wakes drops its standby's name, and lets the third node confirm commits, just as that standby wins the lease | The winner is promoted only if etcd still names it, and otherwise gives the lease back | `test_a_standby_that_gets_the_lease_is_not_promoted_unless_it_is_named` |
| A deposed primary wakes and leads again, because its successor died before it had recorded its timeline in etcd | Only the last primary that etcd names, or its synchronous standby, may lead. A successor is named before it commits | `test_a_deposed_primary_does_not_take_over_from_a_successor_that_has_just_died` |
| While no standby is named, one that is past the new timeline's fork confirms commits that it lacks, since PostgreSQL compares positions alone | `synchronous_standby_names` is never `*`. It has the named standby, or `nobody`. Only a catalogue node on the primary's timeline is named. A receiver of your own never confirms, unless you give it a node's name | `test_a_spare_that_is_past_the_fork_confirms_nothing` |
| The primary dies while its standbys change roles, and neither may lead | Commits wait for both until etcd names the new one, which by then has every write | `test_confirming.py` |
| A node returns with an old disk, and leads | Before Patroni starts, the WAL on the disk must reach the position that etcd recorded for this node. If not, the folder becomes `postgres.old` and the node is cloned again. With `backup.to` it may catch up instead, if the other two are the primary and its synchronous standby. A former primary's disk must always reach the point at which the next timeline began | `test_an_old_primary_that_returns_first_does_not_lead`, `test_an_old_standby_does_not_take_over_from_a_dead_primary` |
| A disk steps back by less than etcd's record shows, or while etcd records nothing | Unless it was stopped in good order, a node that could lead first learns where the WAL ends on the other disk that holds every write. A former primary that is behind is cloned again. A standby that is behind lets the primary lead, or takes the rest of its WAL through etcd if that has no room to start. One that died just before its promotion keeps its disk, and hands over to the node that is ahead | `test_returning_disks.py` |
| A standby restarts on an older disk while it is being named | Etcd refuses the name if the node has started since it confirmed the WAL, and the start if a name was given since its disk was checked | `test_a_standby_that_starts_again_while_it_is_being_named_must_first_confirm_anew` |
| A standby is promoted before its checkpointer has turned on the wait for a standby | `synchronous_standby_names` is never empty, on standbys too | `test_a_node_promoted_with_a_busy_checkpointer_waits_for_a_standby` |
| Etcd is empty, and a new catalogue is founded | That takes the word of all three nodes that they never had one. Each machine keeps its catalogue's system identifier in `catalogue.id`, and serves no other | `test_deploy.py`, `test_belonging.py` |
| A clone is cut short, outlives its Patroni, or waits for a deposed primary | It fills `postgres.new-*`, which is renamed once it is whole and synced. It is ended with its Patroni. A clone or rewind is also ended when another node leads, or after 15 minutes without progress | `test_clone.py`, `test_stuck_processes.py` |
| A disk is changed while its node waits | It is read again at each look. An empty one waits until another node leads | `test_trusting_disks.py` |
| A replacement votes as the etcd member that it replaces | A member starts with no log only on the word of both others that they have none either, or have never seen it run. A member or a Patroni that has yet to start gives its word at its port | `test_trusting_disks.py` |
| A disk cannot be read, or is another catalogue's | Once another node leads, the folder becomes `postgres.old` or `postgres.of-ID`, and the node is cloned again | `test_the_catalogue_starts_although_one_disk_cannot_be_read` |
| A rewind is cut short, and the half-rewound disk is started | The folder becomes `postgres.old`, and the node is cloned again | `test_half_rewound.py` |
| A standby fails each time that it starts, as when it was copied from a primary that was then deposed | It is cloned again after six tries, or 30 s of starts that fail at once, if the primary answers and does not depend on it | `test_broken_standby.py` |
| Both standbys are cloned again just as a new primary that feeds neither hands over to one | Neither removes its disk while one of them could succeed it, for up to 30 minutes. Etcd takes the word of only one: of the standby that it will be cloned, or of the primary that it hands over | `test_a_new_primary_that_has_never_fed_a_standby_is_replaced`, `test_no_disk_is_removed_beneath_a_hand_over_whichever_is_decided_first` |
| PostgreSQL outlives its Patroni | The supervisor restarts Patroni at once | `test_a_killed_patroni_is_back_before_its_lease_ends` |
| A folder goes back to a moment at which that count stood still | A standby's name confirms nothing until two nodes' counts have passed it | `test_a_folder_from_while_the_count_stood_takes_no_acknowledged_write_with_it` |
| An etcd member forgets a vote, because its disk was lost or put back | Its log is `catalogue-N.etcd/` in the machine's folder, so the node's disk takes no vote with it. A member does not vote if its log is missing or behind a count on that disk, or if that disk is empty. The other two remove it, and it joins as a new member | `test_a_node_with_an_empty_disk_is_filled_again`, `test_an_old_disk_does_not_vote_with_a_node_that_was_away_since` |

## What makes it quick

- Patroni's lease lasts at least 20 s. The standby's watchdog ends it once the primary has been silent for
  `catalogue.failover_after`, or sooner if its port refuses connections. A false alarm costs one failover and no data.
- Before it promotes, Patroni would wait 2 s for the old primary's Patroni. The watchdog asks during the silence instead.
- Meanwhile the API [holds calls](../docs/api.md#slow-calls), and afterwards finds out what became of the commits that were under way. So none fails.
- Every process asks all three servers for their timeline three times a second, and drops its connections to the old
  primary as soon as a new one appears. TCP keepalives find, within 5 s, a connection whose server lost power or forgot it.
- Just before its promotion, the standby takes any further WAL that the third node has, if their WAL is the same so far. That node can then confirm
  commits at once, with no rewind.
- A synchronous standby changes roles with the third node if it stands still for `catalogue.replace_standby_after` while that has more WAL, or lags it by 5 s.
  So does one that stands still for a third of ten times that, in shorter stalls which its distance does not explain.
  One that has stalled twice in five minutes, as under load, gets half as long again as those stalls took. Etcd's own leader is kept off that node, so no election is needed.
- While the primary feeds neither standby, a third node that is behind catches up from the synchronous one. The primary stays until then.
- A former primary is rewound, not cloned. Kestrel keeps the WAL that `pg_rewind` would remove from under it.
- An absent standby's WAL is kept for a week, [as far as there is room](../docs/deployment.md#room-on-a-catalogue-machine). One that needs WAL which is gone
  takes it from the backup. If that lacks it too, the node is cloned again, after 30 to 80 s.

## A node that is sick but alive

Its watchdog kills its servers, so that the others see a dead machine, and logs "steps out" with the reason. It does so only if the
other two are up, replicate, and have quick disks. For one that it cannot reach, it takes the other's word. Each sign must last for `catalogue.failover_after`.

| Sign | Whose |
|---|---|
| A small write beside the WAL takes over 0.2 s to sync, while the device does under 100 operations and 8 MiB a second | Any node's |
| Half or more of the machines that run the API, or some daemon, reach the synchronous standby but not this node. A process gets 5 s to connect, and a restore's swap does not count | The primary's |
| Both standbys answer, but its WAL reaches neither. Its last standby is named for as long as that runs with every write, and so can take over | The primary's |
| Both standbys have run for 30 s, and neither has followed it since its promotion. It hands over to the one that has every write, and is cloned | The primary's |
| Its synchronous standby says, through etcd, that it and the third node reach each other, that it cannot reach this one, and that neither is fed. They need not have replicated lately | The primary's |
| Its clock differs by over 10 s from both standbys', which agree | The primary's |

The node returns as a standby once its disk has been quick for 15 s, or up to 2 minutes if it relapses. It returns sooner if the other two
do not manage without it, as when neither has been fed for 10 s. While it is out, `kestrel status` shows a missing standby.

The watchdog also ends a server whose WAL sender has been stuck for 10 s, whose postmaster alone has been paused for 6 s,
or of which any process has been paused for a minute.
It turns the shutdown that SIGTERM begins, which would wait for ever, into a fast one.
A single server's supervisor does the same. While there is no standby, the watchdog ends the API's and the daemons' commits after 30 s,
so that they do not use up the connections.

A disk that is slow because it is busy causes no failover, since the next primary's would be as busy. Only a block device counts its
work, so on NFS or ZFS slow syncs alone decide. Machines are told apart by their host names.
