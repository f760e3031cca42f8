# Backing up to the second, and catching up from the backup

**Status:** in use when `backup.to` is set. It is off by default only because it needs a folder. It has run on up to 10 million
files, on one VM, and never on NFS. [The figures](figures/backup.md) are in the manual.

## The problem

The only backup was a nightly `pg_dump`. It lost up to a day, held back vacuum while it ran, and was never removed. And a node that
was away for longer than the primary kept WAL was cloned in full. At K = 50 the mix writes 36 GB of WAL an hour, so the largest default
of 64 GiB covers under two hours.

## How the WAL gets out

[archive_command.py](continuous-backup/archive_command.py) runs the first and the last of these on an idle cluster for two
minutes. It then breaks the folder, and writes 2 GiB of WAL.

| Option | Longest time between saves | WAL of an idle cluster | `pg_wal` afterwards | Verdict |
|---|---|---|---|---|
| `archive_command`, with `archive_timeout = 30s` | 30.1 s | 420 kB/s | 2,064 MiB, without limit | A broken folder ends by stopping the catalogue |
| pgBackRest, WAL-G or Barman | | | | Not built. Each would still need the private server and the swap below, and one more thing to install and configure |
| `pg_receivewal` with a slot | | | | Not built. It reports what it has flushed, see below. Slots must also be carried over failovers, and dropped |
| `pg_receivewal` with `wal_keep_size`, here 256 MiB | 2.2 s | 6 kB/s | 784 MiB, bounded | Chosen |

`archive_timeout` also did nothing for the first two minutes after a start, until we asked for a checkpoint.

While no standby is connected, Patroni sets `synchronous_standby_names = '*'`, and any client that reports a flushed position
would confirm commits. Without a slot `pg_receivewal` reports none. With both standbys frozen for 20 s, no commit was acknowledged.
With the backup frozen for a minute, the longest wait between commits was 0.36 s.

The price is that `catalogue.kept_wal` is always on the disk. That room had to be there for an absent standby anyway.

Each machine receives for itself, and none is elected. A shared folder then has three writers of the same bytes, which
need no agreement, and local folders work too. It triples the traffic from the primary. An election through a lock in the folder
would let one frozen machine stop the backup.

The process first ran at niceness 5, and started `zstd` once for each segment. Killed during a bulk load on overloaded cores, it had lost
9.4 s. At ordinary priority and with 16 segments to a run, two such trials lost 1.9 and 0.6 s. The two changes were not measured apart.

## Cuts

A cut is a named restore point and a commit, which the synchronous standby has before the folder hears of it. It does four jobs.

- PostgreSQL takes missing WAL for the end of the WAL, and opens. Told to reach a cut, it refuses.
- Its commit has a time, so every earlier `--to` has a commit to stop at.
- Cuts are counted in the server. A folder with a higher count is another cluster's, or this one's from before its disk was put back.
  Without that, the empty cluster that is started after a disaster would write to the same folder, and become its latest moment.
- With several groups, a restore must take all to one cut. Each group has its own subfolder for that. Nothing holds commits around a cut
  yet, since there is one group.

At first only each stream's last cut was kept. One lost file, or a copy of the folder made while it was in use, then made
all of it useless. A cut is now also logged every 20 s.

## The restore ends in a dump

| Option | Verdict |
|---|---|
| Put the replayed files in the cluster's place | The quickest: 13 of the 56 s at 10 million files are unpacking and replay. But it means emptying etcd and three disks with the cluster stopped, and then two clones. The replaced catalogue would need a server of its own, to be [compared](restore.md). Not built |
| Replay in a private server, dump, and [swap](backup.md) | Chosen. Every guarantee of a restore holds by the same code, on any kind of catalogue, and the cluster works meanwhile |

If hours are too long for a real catalogue after the loss of two disks, that reopens the first.

A new cluster has nothing to compare with, so going back to before a suspension would revive the account. But the backup knows of the
suspension. So a new cluster is restored twice: to the latest moment, and then to the chosen one.

[under_faults.py](continuous-backup/under_faults.py) kills or freezes the primary six times, and sometimes the backup, while bases are
taken without pause. In two runs, all twelve restores held exactly the commits that had been acknowledged by their moments.

## Catching up from the backup

`restore_command` on the standbys is the usual way. PostgreSQL tries it whenever a stream breaks, so every failover would wait for the
folder. Instead the backup's process looks for a standby that is not being fed and does not move, and puts the next GiB of WAL
on its disk. The first test of that, with a former primary, failed twice for reasons that we had not guessed.

- **The disk was thrown away before it started.** The check for old disks compares with the position of the node's slot, which
  jumps ahead when Patroni makes the slot anew. Such a node is now let in if there is a backup and the other two hold every commit.
  Without a backup its WAL is gone anyway, so nothing changes there.
- **The rewound node replayed its own abandoned writes.** `pg_rewind` spares the segment in which the histories parted. The new primary
  no longer had its version, so PostgreSQL fell back on the old one and read past the fork. Only a wrong link between records stopped it from going on with
  the segments that we gave it. The rewind now zeroes that segment from the fork on.

In that run the watchdog did not clone the stuck node within 120 s, at a load average of 75. We suspect that Patroni's late answers
kept resetting its count, and it no longer needs them for a node that is starting. With the backup stopped, the node was then cloned.

The watchdog also took 30 s on one segment for being stuck, and could so wipe a fresh clone on a slow disk again and again. It now waits
30 minutes if the next segment is on the disk. [slow_clone.py](continuous-backup/slow_clone.py) stalls a clone's replay for 60 s while the
primary drops the WAL that follows. It was in step 6 s later, with no second clone. The old watchdog passed that trial too, so
this change rests on reading the code.
