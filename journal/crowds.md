# A thousand rules on one dataset

**Status:** in use. The figures are in [docs/performance/rules.md](figures/rules.md#crowds).

## The problem
200 accounts kept two copies of an open dataset, and 2,000 files were attached. No lock was made in 180 s, and nobody else's
rule finished. A restart did not help. Locking a file for one rule rebuilt the set of all its locks, so the work was files
times rules squared. It passed the transaction's limit of 20 s, was rolled back, and was taken again from the head of the queue.

We thought that this was one fault. It was five, and each showed only when the one before it was gone.
All runs are `benchmarks.transfers crowds`, one each, on a VM at a load of 10 to 60, so only large differences count.

| Step | Shape | Result |
|---|---|---|
| 1. Linear locking, and a bound on each transaction | 200 rules | The locks are made, and the rules are not OK after 400 s |
| | 1,000 rules at once on 100 files | OK in 99 s, against 7.8 s for 100 |
| 2. [One row a file](one-row.md) | 1,000 rules | 4 million locks in 11.8 s. After 50 s the queue of copies had not shrunk |
| 3. The mover remembers what it has found present | 1,000 rules | Not OK in 200 s. 73% of the mover was counting locks |
| 4. A change of replicas looks only at the locks that it can touch | 1,000 rules | OK in 108 s. Others' p99 was 1.6 s, and their worst 2.5 s |
| The same on a quiet machine, with [longer pauses](cheap-transactions.md) and a new mover | 1,000 rules | OK in 30 s. Others' worst was 1.0 s |

## 1. The evaluator
Each rule's locks on a file depend only on that rule's old ones. So `Relocking` sorts them by rule once, and builds the new
set once for all files that are alike. Files that do not all fit the quota are halved until they all fit or none does.

A transaction is bounded by pairs of file and rule, not by files. That number is known only after the files and rules are read.
Asking the queue for it beforehand would cost every small piece a walk up the containers, and would miss rules that come
through another dataset. So the evaluator reads, does what fits, and puts the rest back with its true size.

We considered cutting by rule instead: 2,000 files for ten rules at a time. Rules' owners would then pay with their own turns,
but each file's locks would be rewritten a hundred times. Cutting by file writes them once.

Pieces that name the same files are taken together. Without that, a container of 3,000 datasets with the same ten files read
each file's 3,000 memberships in every one of 55 transactions. A container now gives way to its datasets at once, however
deep they lie, where a chain of 1,000 had taken 1,000 transactions in turn.

## 2. Work that fails
A bound on the known cost does not help against the next unknown one. So rows whose transaction fails or overruns are moved
to the back, tried alone, then cut into quarters, and the last file is tried at doubling intervals. `kestrel status` lists it.

The first version skipped rows that were locked, and so set nothing aside. The server had not noticed that its client had
gone, and was still running the slow statement with the rows held. Sessions now check for that twice a second, and setting aside waits.

A process that dies on a piece, as from lack of memory, records nothing. Counting each try beforehand would cover that, at a commit more for every round.

## 3. Four million tasks for 18,000 copies
Each rule has its own task for a copy, because priority, allowed sources and the reason for being stuck are the rule's.
One task for all rules would have been simplest. It was rejected on paper: a rule whose sources are restricted would hold up the others.

Dropping what is already there when a task is opened was rejected too. Rules take turns, so all their tasks are opened together,
before any copy has landed. Instead the mover notes when it found a file present. A task that it knew before then is done, since a later loss queues new ones.

## 4. Counting
Counters and tasks come from comparing a file before and after, which went through 2,000 locks four times for each copy.
`narrowed` keeps the locks at stores whose supply changed, and one of each other sort. A property test shows that the differences are the same.

## 5. Rules that are stuck for quota
10,000 of them cost half a core, since each was read every two seconds. Now one statement sums them by account, and they are read
only when their account's room or total has changed. Each is still planned again when it first sticks and then at doubling intervals,
which takes two cores for 20 s each time. An account whose room keeps growing by too little caused that again and again, so [such rules now rest](bugs/KH14-stuck-rules-planned-again.md).

## 6. A file at hundreds of stores
When the same 100 files went to 299 stores, a profile gave 27% of a mover to `files.hold`, and a third to the scheduler. [Earlier tries](scheduling.md#a-flood-on-the-same-files)
had dropped the idea of judging only the stores that changed, because whether a replica is spare depends on the whole file. But it depends on few facts: that there are two available
copies, that some lock is met, and that no rule is stuck. So `narrowed` keeps the changed stores and two unchanged ones that are locked and available, and gives up if it finds no two.
The file is still read and written whole. A copy also chooses among 8 sources, not 32, since each is a lane in the mover and a connection between two stores.

| Side by side, 8 cores each | Movers' CPU a copy | Others' median, p99 | The flood |
|---|---|---|---|
| Before | 1.84 ms | 0.70 s, 1.45 s | 32.5 s |
| Both changes | 1.38 ms | 0.10 s, 0.90 s | 32.5 s |

The two were not timed apart, and the price of fewer sources, where only a few of many are near, was not measured. The flood itself was no quicker. We guessed that the account's 200 commit slots bound it,
but with 300 it took 33.4 s. One mover took 51 s. What bounds two is not known; they take turns at the same 100 files. A quarter of a mover's time still grew with the replicas.
The largest part, 7.5%, ranked every holder for every copy, so the sources are now drawn first. That change was timed only on shared cores:
1.3 s for 30 stores and 29.4 s for 299, a ratio of 23, with others' p99 at 2.3 s.

## What would reopen it
A real need for hundreds of copies of one file. Each copy still unpacks and packs all its replicas.
