# A simulation of the whole system

**Status:** in use. [The manual](../docs/simulation.md) says how to run it and what it checks.

## The problem

Independent tests found 931 of the first 1,241 bugs, and the fault test and CI about 30. Each quick model knew one feature, and the fault test takes minutes and never replays.

## Getting a seed to replay

A prototype ran the daemons on one loop with virtual time, over real sockets, and let asyncpg's calls through one at a time. Two runs sent the same 20,821 statements, but 2% changed places.
So the loop now has no real events at all. Connections are in memory, and each message to PostgreSQL is passed on and answered while the loop stands still. Then traces were compared, and each difference was removed.

| What differed | Cause | Cure |
|---|---|---|
| The order of sets of events and tasks | They are hashed by address | Such objects are numbered |
| The order of counters and of queued tasks | Presumably that msgspec hashes a struct with its class's address, and Python 3.11 hashes `None` by its own | Both were replaced in one step, so neither was tried alone. Switching off address randomisation had not been enough |
| Which of two waiters got a row | PostgreSQL wakes all who wait for a transaction, and they race for the row's new version | A backend that waits is stopped with SIGSTOP, and they go on one at a time |
| A claim's parameters, with several cells | The server's starting time | It is shadowed, like `now()`, by a function earlier in the search path |
| The order of a dump's paths | DuckDB's threads | It gets one |

The server's timeouts would run in real time, which is how load fails other tests. They are renamed on the wire. `lock_timeout` becomes `application_name`, the one setting that another session can read,
and the simulation cancels the wait at the right virtual moment. It finds deadlocks in the same way.

Before the last cure, seven of eight repeated stories gave the same digest, five of them at a load of about 100 on 32 cores. Since then five of five have, at a load of 15 to 40. That is the evidence, and no proof.
So the quick tests play three stories, and leave the comparison of two runs to `--twice`.

Wrong guesses:

- The real `xact_start` lay years after the virtual time, so Kestrel took the clock to have gone back and ended its own sessions. The view is shadowed too.
- Kestrel starts some tasks in an empty context. They belonged to no simulated process, and so outlived a kill.
- The first judge counted copies on the disks. Another rule's copy then hid that a rule had lost its own, so it also reads the locks.
- Seed 13 moved a tape rule to two disks and a draining tape, and the judge cried out when it went to a disk. The manual promises the number of tapes only "if the new stores allow", and the answer named the disks. The judge was changed.

Idle polls are most of the cost. Loops that may doze for 5 s therefore poll every 2.5 s here, in place of every 0.5 to 2 s. Wake-ups work as usual.

## What it finds

Each edit is a row of `tests/mutations/table.py`, run with `--without NAME --first --cells 1` and the themes that bear on it. So this shows what the simulation can find when it is pointed at a subject, and not what
a few seeds with their own themes find. The seeds are those of the day, since any change to the source makes them other runs. Each story that found an edit passed without it.

| Edit | The old bug | Themes | Seeds tried | Invariant |
|---|---|---|---|---|
| `upload-settles` | [A power cut after the checksum](bugs/kl3-power-loss-after-checksum.md) | power | 4 | 1 |
| `settled-upload-is-read` | The same | power | 3 | 1 |
| `upload-on-tape-is-read-back` | [An early tape upload was never read](bugs/early-tape-upload-never-read.md) | power | 3 | 1 |
| `tape-buffer-is-read` | [Success after a loss at tape](bugs/rucio-tape-success-after-loss.md) | power | 3 | 1 |
| `settled-replica-is-not-checked` | [Listed where it was lost](bugs/saved-upload-listed-where-it-was-lost.md) | power | 4 | 5 |
| `wanted-again` | [An upload confirmed doomed files](bugs/upload-confirms-doomed-files.md) | erasures, repeats, members | 2 | 1 |
| `tape-for-undo` | [Tapes went while an erasure waited](bugs/delete-after-drops-tape-while-waiting.md). It found the edit with a plain erasure, and has no "delete after" | erasures, members | 3 | 3 |
| `waiting-copies-are-free` | [A waiting rule kept copies for free](bugs/paused-rule-keeps-all-copies-for-free.md). The recount in SQL still had the fix | sickness, drains | 4 | 4 |
| `settling` | No page: a witness need not have settled | power, moves | 3 | 1 |
| `locked-replica` | No page: a locked replica counts as spare | moves | 1 | 3 |
| `kept-by-rule` | No page: an erasure waits for no rule | erasures, members | 1 | 3 |
| `clashing-lock-refused` | No page: a moved rule may lock another's copy. It showed as a rule that stayed pending, which was not traced to the edit | drains, members | 3, after 3 that missed it | 5 |
| `tape-witness-read` | [A tape's cached checksum let the only good copy go](bugs/known-KL1-rotten-large-witnesses.md) | moves, damage | 1 | 1 |
| `witness-is-read-after-settling` | [A reading from before the settling counted](bugs/witness-read-before-it-settled.md). It found the edit by a tape's writing that counted as a reading, and with no power cut | moves, damage | 2 | 1 |
| `witness-read-since-queued` | No page: a witness's writing counts as its reading | moves, damage | 4 | 1 |

The last three needed [the later judge of witnesses](bugs/judge-stricter-than-the-promise.md), which asks each deletion for a reading, so no file had to be lost.

That is fifteen edits, of which ten belong to nine bugs that have a page. The aim was ten such bugs. Earlier forms of the story had missed `wanted-again`, `tape-for-undo` and `tape-buffer-is-read` in 3, 7 and 4 seeds.

## What it missed

Some of these ran on earlier forms of the story. The causes are guesses.

| Edit, or fix taken out | Seeds | Why |
|---|---|---|
| `drain-merges-at-heir` | 9 | It needs two rules on a dataset that is still empty, and two drains |
| `heirs-keep-apart`, `disk-takes-tapes-seat`, `ended-rules-avoided` | 3, 7, 6 | Each needs several rules and drains in one order, and other checks stand behind some |
| The fixes of [two](bugs/second-drain-joins-rules-for-one-store.md) [drains](bugs/drain-takes-copy-that-another-is-leaving.md) | 3 each | Likewise |
| `former-locks-noted` | 9 | No invariant says that an undone rule returns to the same stores |
| `marker-before-check` | 8 | An upload must meet a bare mount point before a ping has found it |
| `reading-of-a-day`, [an old reading](bugs/known-KL1-stale-reading.md) | 8 | A later check also compares the reading with the time of queueing, and few stories last over three minutes |
| `reported-witness-is-read-again` | 6 | It first showed in one seed of about 150 |
| `adopted-copy-is-unread` | 6 | A mover must die with a whole copy, which must then be the only witness |
| `disk-takes-tapes-seat`, `return-merges-no-copies` | 4, 3 | A rule on both media must lose its last tape, or its last disk |
| `failed-source-is-deleted`, `failed-write-is-not-kept`, `wrong-figure-makes-a-lost-file` | 6, 2, 2 | A wrong checksum is refused before any upload is open |
| `only-a-copy-and-its-source-are-saved`, `rescued-copy-settles` | 3, 2 | The story never sends an unconfirmed file again, or loses every copy |

Twelve stories with drains, erasures or power cuts also passed on release 0.5, which had open bugs of drains and undos. So the bugs of heirs, which are the most numerous, need hundreds of seeds or sharper stories. No edit was tried on three cells.

## Today's code

Seeds 1 to 29 on one cell, and 1 to 9 on three, found no bug. Seed 13 is told of above. No run of 200 seeds has been made yet.
