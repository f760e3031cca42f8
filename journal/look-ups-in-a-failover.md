# Look-ups in a failover

**Status:** in use.

**The problem.** Every read ends with a fence, which needs the primary. So look-ups stalled for 2 to 5 s in each failover, and with several cells all did in cell 0's.

| Option | Outcome |
|---|---|
| Read a standby, and accept a stale answer | A query after an acknowledgement must show it |
| `remote_apply` | It slows every commit, and a replaced standby still does not know that it was |
| A lease for the standby | It rests on clocks, and a replacement would have to wait it out |
| A mark in the WAL, and a witness | Chosen. In its prototype, gaps were 0.10 to 0.23 s, and none of 8,632 answers was stale. Without the witness 530 were, and without the wait for the replay 14 |

## The protocol
1. While one standby alone confirms commits, the primary writes a mark: a random id, that *holder*, and the other standby as the *witness*.
2. Before it changes whom commits wait for, it removes the mark. A holder that is promoted keeps it until its first standby may confirm.
3. After 60 ms without any answer from the primary, a reader asks both. Each first replays all that it has received.
4. The holder's answer stands if it had the mark before and after the work, and the witness has it too.

**Nothing is stale.** A write that was acknowledged under the mark is on the holder. One that was acknowledged later is on two nodes that have the removal, and any two include the holder or the witness.

**Nothing that is shown is lost.** The holder may show a write that was not yet acknowledged, but only one from before the removal. No other node is named until it has the removal.
A promoted holder hides its own commits until they are confirmed, or their sessions are ended. The watchdog removes the mark before it ends any.

`tests/unit/test_marks_model.py` tries every order of these steps, with the product's own decision, and finds a breach when any one is left out. With all faults at once it has 1.9 million states, and found [a bug in the naming](bugs/standby-steps-back-while-it-is-named.md).

## Only once the primary is gone
Step 3 was wrong. A standby shows a commit once it has replayed it, and the primary only once the committing process has woken. A primary that was merely slow then [took answers back](bugs/standby-ahead-of-the-primary.md).
The model missed it, since a commit there shows at the primary as it is confirmed.

| Option | Outcome. None but the last was built |
|---|---|
| Decline a file whose row the primary's last snapshot does not see | It misses deleted rows, such as a replica's, and a packed file has no row of its own |
| Decline unless that snapshot sees every replayed commit | Each fence is a commit, so it would nearly always decline |
| Read again at the primary after a slow fence | It narrows the gap. One committing process can stand still while fences pass |
| Keep the token's version with the token | It mends that cache, and no other answer |
| Ask only when that primary can give no later answer | Chosen |

The holder must have no connection to a primary. After the work, either it leads, or the third server refuses connections or is in recovery.
So a look-up waits for the promotion if the primary's machine is frozen, cut off or without power.

## What the prototype lacked
- **Disks that step back.** With nodes' names in the mark, a witness that forgot the removal vouched for a replaced holder. The mark names each server's start instead, and is written again when a standby reconnects.
- **WAL that ends inside a record** is never replayed to its end. The startup process's wait event looks like proof that it has done all it can, but it is the same while that process is merely not scheduled.
  So a function of the superuser's reads the next record's length.
- **Where the mark lies.** A table would be in one database, and be replaced by a restore. A comment on the database `postgres` is in a table that all share.

## Measured
With the primary killed at K = 100, the slowest look-up took 0.61 s, where it had taken over 4 s. At K = 20, through the proxy, it took 0.46 s. Both are from before the change above.
The first pays for new connections to both standbys. And the load's look-ups share their connections with writes that are held, so they wait for handshakes: its 99th percentile of lateness was 0.38 s. A busy API process now makes one look-up at the standbys every 2 s, and drops the answer, so it has its connections and plans. That has not been timed by itself.
We had guessed that SCRAM's 4,096 rounds stall a process that reconnects. They cost 1.8 ms a connection, and were left.

## Its limits
It covers a file's replicas, the directory of names and the checks of Kestrel's own tokens. Listings of datasets and all other reads are held, as writes are.
It needs both standbys, and a catalogue that Kestrel runs. No mark stands from a new primary's first naming until the old one has rejoined.
