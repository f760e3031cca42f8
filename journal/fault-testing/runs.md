# Earlier fault runs

[The last round](../figures/faults.md) supersedes these. The newest come first.

## Runs in which writes stalled

These shared 32 cores with other work. [The trace](../bugs/writes-stall-on-a-starved-machine.md) has the causes. Seed 3404 [had failed the same check](#on-three-replicated-cells) before.

| Seed | Run | Longest time with no write | Result |
|---|---|---|---|
| 35 | 60 s, at a lowered priority and a load near 200 | 61 s | **Failed** "Writes go on once a fault is over" |
| 3602 | Faults of the catalogue only | 48 s | **Failed** the same |
| 3603 | `--seconds 360 --without services --without stores` | 37 s, over a blackout | **Failed** the same, and its restore failed |
| 3603 | The same at `79d1bea8`, which adds 8 floods. The load was 90 to 135 | 23 s, over a blackout | No breach. 15 of 188,497 calls were never answered |

The last run had no fix for these stalls, so its pass shows none.

## With a lost cell, strictly judged

Three replicated cells in namespaces, under [the tighter check](../restoring-cells.md#what-the-fault-test-excuses). Two runs at a time mostly shared 7 or 15 cores with other work, at a load of 100 to 230.
So they wrote few files, and only under 3402 and 3403 did the users have long to work after the restore. From `294dbab6` on, service machines have two API processes and a registrar, unless `processes.api` is set.

| Seed | Code | Run | Faults | Calls | Uploads | Never answered | Result |
|---|---|---|---|---|---|---|---|
| 3411 | `986d1275` | 140 s, K = 1, cell 2 lost | 18 | 14,801 | 618 | 3,515 | **Failed.** The restore broke off, probably as [its mending stalled](../bugs/mending-stalls-on-grid-change.md). Its repeat named a later moment, so a lost dataset and rule were not excused. The error was not recorded, as it now is |
| 3412 | `986d1275` | The same, cell 0 lost | 24 | 8,063 | 194 | 2,114 | No breach |
| 3413 | `986d1275` with the first fixes | 140 s, K = 0.4, a directory cell lost | 30 | 3,863 | 86 | 740 | No breach |
| 3411 | | As before | | | | | Ended by hand before its first fault, for lack of cores |
| 3411 | With three tries of the mending | | 40 | 11,269 | 701 | 2,249 | **Failed.** The mending stalled, and [a rule waited for the closed cell](../bugs/mending-drops-allowances.md). Five steps of the bystanders lacked a success in one stretch of 15 s, while another run started on the same cores |
| 3411 | `746f821a` | | 49 | 20,793 | | 3,641 | **Failed,** and was ended by hand: [the API froze](../bugs/grid-change-freezes-api.md). A run of 3414 with the same code was ended too, and not judged |
| 3404 | Before those three fixes | 200 s, K = 0.3, then all cells restored | 190 | 20,579 | 987 | 2,734 | No breach |
| 3411 | `294dbab6` | As before | 26 | 7,067 | 566 | 704 | No breach, and 3 excused. The other cells worked in each of seven stretches |
| 3414 | `294dbab6` | 220 s, K = 0.3, `--sick --lost-site`, no restore | 177 | 11,310 | 993 | 1,451 | No breach |
| 3403 | `f43feeee` | 140 s, K = 0.4, cell 0 lost | 49 | 23,517 | 1,151 | 2,595 | No breach, and 225 excused, of which 186 were sign-ins |
| 3413 | `343828e9` | As before | 35 | 6,296 | 265 | 1,094 | No breach, and none excused |
| 3402 | `630b6d24` | 140 s, K = 0.4, cell 2 lost | 49 | 28,192 | 1,615 | 2,157 | No breach, and 23 excused. The other cells worked in each of four stretches |

The short run of `make faults` on three cells passed too, with the registrars.

### Why calls go unanswered

The client now notes how far a try had come when its 4 s ran out. These are the tries of the calls that it gave up.

| The try | 3404 | 3414 | 3411, the last |
|---|---|---|---|
| Met an API that was down | 34% | 12% | 0% |
| Got a 503, as for a cell that was away | 9% | 19% | 65% |
| Was still waiting for one of its client's connections | 31% | 12% | 2% |
| Was still connecting | 16% | 46% | 22% |
| Had been sent less than a second before | 5% | 6% | 4% |
| **Had been sent earlier, and was not answered** | 2% | 2% | 1% |

So few such tries are slow answers. Where no fault explains them, they run out in the client's queue or in a handshake, as in [KH9](../bugs/KH9-impatient-clients-after-long-pause.md).
Connecting also counts an API that is paused or cut off. We infer the same of the 3 to 5% on separate machines, whose records lack these notes.

That fits the 31 s of the first run of 3404, below. Cell 0 answered after 21 s. The two bystanders then soon had all their answers, while the main clients got under 100 a second between them, with their backlog.

## On three replicated cells

Eighteen machines in namespaces, with random births, on 32 cores that other work kept at a load of 70 to 175. So the waits say little, and few of the usual datasets came to the end of their stories.
Only runs from `ci` on have `crossing_stories.py`; none before it judged an undo. Seeds 3403 and 3404 had two API processes on each machine, since one was short of CPU in 3401 and 3402.

| Seed | Run | Faults | Calls | Never answered | Result |
|---|---|---|---|---|---|
| 3401 | 140 s, K = 0.4, no restore, with longer rests between the catalogues' faults | 160 | 39,719 | 1,035 | No breach |
| 3402 | 140 s, K = 0.4, cell 2 lost | 46 | 47,831 | 846 | No breach, but **not a whole run**: one site's census looped on its expired cursor, and was ended by hand before its `kestrel check`. The other's was clean. The backup lacked under a second. One change of a rule went with it, and one rule was stuck on an upload that had been open |
| 3403 | The same, cell 0 lost | 46 | 23,622 | 1,157 | **The run broke off** before its census. The restore, `recover` and the resumption succeeded, but the test's users did not expect their new accounts to be suspended |
| 3404 | 200 s, K = 0.3, then all cells restored | 206 | 43,796 | 2,966 | No breach of P1 to P7, or after the restore, but **the run failed**: writes stopped for 31 s after a blackout of cell 0, where 30 are allowed. Its record also showed that [a frozen cell stopped the others' uploads](../bugs/frozen-cell-stops-uploads.md), which the check now finds |
| 3404 | With that fixed, and no restore | 206 | 49,150 | 2,123 | No breach |
| ci | 60 s, K = 0.2, narrow, as in `make faults`, at `3ac66bb3` | 60 | 23,216 | 154 | No breach. Waits are not judged |
| 3403 | Cell 0 lost, with the users mended, at `3ac66bb3` | 47 | 54,983 | 979 | **The run failed**: both readers heard one `rule.added` twice. The restore had called off an erasure in its window, and so stated the rule again. The check still expects that only of a client's undo. No other breach that is not excused. All 1,707 confirmed files were listed, and `kestrel check` was clean |

The 31 s are not mended. At a load of 160, cell 0 took 18 s to answer again. The bystanders' writes went through from then on, but those of the main clients, which had a backlog, only 12 s later.
That looks like [KH9](../bugs/KH9-impatient-clients-after-long-pause.md).

The excuses in `lost_cell.py` were written from the manual after seeing the records of 3402 and 3403. The manual had not said that an open upload with no bytes is reported lost after a restore.

## With the new uploads, heirs, write-offs and the one clock

Seed 88117 ran at `b45dbe7d` in namespaces on a busy machine, wide, for 200 s: 113 faults, 126,058 calls, none unanswered, and no breach.
Its record also passes the stricter checker of `db83e747`.

The 108 scripts for earlier bugs of storage, deletion, clients, rules and operators ran at `dcff0319`. Ninety-eight were clean as they are. Nine more were clean as adapted copies:

| Scripts | Why they were adapted |
|---|---|
| Four on imports | Their mock of Rucio lacks the routes that the import now reads |
| `write-off-while-server-away` | It demanded a refusal. Now the bytes must stay, and the file come back |
| `late-release-ignores-outage` | It stopped only the expirer. Any process now keeps the clock, so the copy stops the cluster |
| `backup-unwatched-after-restore` | It looked for the word "backup" in the status, which a warning about markers now has. The copy looks for the folder's error |
| Two on recalls | Their upload to tape waits for the settling, which the copy sets to zero |

`scratch-copies-pass-max-inbound` found no copy in flight at all, and so showed nothing either way.

## Wider faults

These ran in namespaces on one machine of 32 cores, which other work kept at a load of 40 to 170. So their waits say little about Kestrel.

| Seed | Code | Run | Faults | Calls | Never answered | Result |
|---|---|---|---|---|---|---|
| 73061 | `bd8c25b` | 240 s, K = 0.6, narrow | 151 | 102,453 | Not recorded | Passed. Judged again with the strict bound on events, it showed [a second `replica.deleted`](../bugs/upload-deleted-twice-in-the-feed.md) |
| 28101 | `bd8c25b` | 150 s, K = 0.6 | 86 | 62,233 | 44 | [Acknowledged writes were lost](../bugs/standby-promoted-after-losing-its-name.md), and the same events. A mistake in the test ended its restore early |
| 92002 | `df4bb84` | 335 s, K = 1, narrow | 204 | 34,736 | 12,431 | The same events. Writes stopped for 124 s and 75 s, at a load of about 160; nearly all failed tries had timed out. No breach of P1 to P7 |
| 28102 | With both fixes | 200 s, K = 0.4, mostly the wide faults | 109 | 50,141 | 1,697 | No breach before the restore. `kestrel recover` failed for 8 files that were being copied at the restored moment, and the run ended there |
| 28104 | `613d2e8` | 180 s, K = 0.4 | 104 | 71,128 | 0 | No breach before the restore. The same for 6 files, and resuming deletion then took their last copies (`restore-deletes-upload-in-copy`) |
| 92002 | `3ad0b04` | As before, on the mended code, at a load of about 60 | 204 | 172,990 | 3 | No breach of P1 to P7, but **the run failed**: one `finish` was never answered while other writes were |
| 28105 | `d9decd2` | 70 s, K = 0.4, only bare and corrupting stores, no restore | 15 | 32,171 | 0 | No breach, with no excuse for write-offs |
| 28104 | `0c88241` | As before, with the restore's bug fixed | 104 | 70,895 | 0 | No breach. All 2,747 files were listed after the restore |
| 92002 | `0c88241` | 335 s, K = 1, wide, at a load of 30 to 130 | 198 | 165,220 | 1,571 | **The run failed**: two breaches of "the last good copy stays", which were the checker's (below). No other, the restore included |
| 31001 | `56b0dd4`, before a rebase | 150 s, K = 0.4, `--sick` | 81 | 65,002 | 0 | No breach of P1 to P7, but **the run failed** two other checks, through [a bug of the restore](../bugs/restore-revives-downtime.md) and a gap in the record (below) |
| 41001 | Not recorded | Wide; the rest is not recorded | Not recorded | 253,993 | Not recorded | **The run failed**: after the restore, 2,165 files at DISK1 were not listed. No other breach. Its record is lost (below) |
| 41001 | `847e0f4`, with neither mended | 480 s, K = 0.6, a guess at that run | 288 | 192,686 | 16 | No breach. The restore's moment was in no downtime |
| 31001 | `92ee48c` | As before, with both mended | 80 | 67,845 | 20 | No breach. The moment was in a downtime of DISK4, and all 803 files that were only there were listed |
| 28101 | `6cad057` | 150 s, K = 0.6 | 86 | 72,965 | 0 | No breach |
| 92002 | `6cad057` | 335 s, K = 1, wide | 199 | 196,921 | 68 | No breach. The moment was in a downtime of DISK0 |
| 41001 | `c42163e` | 335 s, K = 1, the other guess | 203 | 195,856 | 0 | No breach |
| 53017 | `b35bc4f` | 240 s, K = 0.5 | 143 | 102,057 | 0 | No breach |
| 64109 | `80c9abf` | The same | 144 | 103,412 | 6 | No breach of P1 to P7, but **the run failed**: [write-offs were never answered](../bugs/write-off-passed-over.md) while other writes were |
| 64211 | `80c9abf` | The same, `--sick` | 126 | 109,432 | 0 | No breach |
| 64307 | `80c9abf` | The same, without | 155 | 91,085 | 936 | **The run failed**: [one rule that fitted was refused](../bugs/small-rule-took-too-long.md). No other breach |
| 64307 | `4870e87` | As before, with that fixed | 154 | 107,191 | 0 | No breach |
| 64109 | `ba488ea` | As before, with the write-offs' wait fixed, at a load of up to 175 | 143 | 88,659 | 1,367 | **The run failed**: one breach of "the last good copy stays", for an upload that was never confirmed (below). No call was passed over |
| 75101 | `928c639` | 240 s, K = 0.5 | 144 | 109,493 | 0 | No breach |
| 75203 | `928c639` | The same, `--sick` | 131 | 107,413 | 0 | No breach |
| 75307 | `3107566` | The same, without | 148 | 101,551 | 0 | No breach |

That `finish` was of 1.7 MB, at a store that takes 2 MB a second for all its writers. A blackout took the first 20 s of its minute, and faults of the API's machines more.
Eight tries timed out. We infer that they waited for the copy within the store, for longer than the 4 s that this client gives a try. The check is unchanged, and [Kestrel now answers such a repeat sooner](../bugs/slow-finish-never-answered.md).

The check of write-offs at first excused a store that sent wrong bytes, and so passed one such write-off under 28102. That was
[a bug](../bugs/one-bad-read-permits-write-off.md), and the excuse is gone.

The checker was wrong four times. Each change was made after reading the calls, and has planted cases on both sides, but for the second.
- A call that was given up counted as passed over while half of all tries were timing out. Now the client's other writes must have been prompt.
- A late try to finish an upload is answered, and not refused. It only has its one attempt checked, so it is left out.
- `kestrel recover` rightly fails for a sole copy that a story has destroyed.
- A repeated start of an upload that is told that its store is silent counted as refused. Only a file with an open upload is told so.

It was wrong a fifth time under the wide 92002. Twice a store sent wrong bytes while a new file's only upload was being checked. Kestrel told the client `failed`,
gave the file up, and deleted the upload some 25 s later. The client's next upload came only after that, and since the name was then verified, the first counted
as its last copy. But nothing had been verified, or answered `pending`. Such a path is now excused if its client heard only `failed`, its store was corrupting during that call,
and the file was not yet known to be verified. Four planted cases hold it so. Judged again, the record has no breach. A second reader agreed.

The second run of 64109 met nearly the same case. A new file's only upload was whole at DISK3, and every try of its `finish` failed, for 64 s.
The copy within the store came out wrong while DISK3 was corrupting. We infer that the upload was then read wrong too. The file was abandoned, and its bytes were deleted 34 s after they were written.
Nothing had been verified or answered `pending`, and a try that a proxy had held back was told `failed`. The client sent the file again, which was verified two minutes after that deletion, and is whole.
The excuse above needed an answered `finish`. P4 speaks of verified copies, so the check was wrong. The excuse now also covers a `finish` that was given up while its store was corrupting,
and no longer applies if a late try heard anything but `failed`. A second reader agreed that the check had been wrong, and made up three breaches that the new one passed.
So the corruption must also precede the deletion, no repeated start may have been told `pending`, and the feed must show no earlier verification. Those three are among nine more planted cases.
Judged again, the record has no breach. The run was not repeated, and a third reader saw that a `pending` start has an attempt of its own, so it is matched by file and store.

Seed 31001 failed for two reasons.
- The restore's moment fell in a downtime of DISK0, so 460 files that are only there were not listed afterwards. All had their bytes. The restore now keeps the present downtimes.
  The test's operator also makes lost changes to stores again, as the manual's first step says. A downtime among them is still a breach, and an unlisted file is told with its cause.
- One `replica.deleted` had no deletion in the record. A copy had been written to a bare mount point, was not listed, and was deleted there in a later spell.
  The store's own log had both, but the record left out what happens on a bare mount point. It now has that. Such a deletion counts only if it removed something,
  and such a write is a use of its path, and still no copy at the store. The last run of 41001 had one such deletion.

A model that had not written them read these changes to the checker, and the further dumps below, and found none weaker.

We infer that the failure of 41001 was that downtime too, and cannot prove it, since a seed does not fix when the downtimes fall. About half of all moments lie in one.
A look-up then gives just what was seen, a file with no state at all. All 2,165 files were at one store, and would be about 18% of a run of that size. In the five later runs, 11 to 20% were only at DISK1.

The calls that were never answered in the later runs changed no verdict. We read their tries, and found no one cause in Kestrel.
- Under 41001 and 31001, 31 of 36 were write-offs. One needs the catalogue, then the store, then the catalogue again, all within the 4 s of a try. Each such minute had a failover,
  faults of both service machines and cuts from the stores, and even the making of a dataset took up to 12 s in the median.
- Under 92002 they were writes of every kind, all from one client, which had 650 to 1,600 calls open, and 100 connections to each server. The other client had about as many, and lost none.
  The median write took 4 to 14 s for three minutes, at a load of 80. About half of each such call's tries timed out, and most of the rest met a server that was down or refused.

### A case of P5 on a starved machine

The short run failed on a very busy machine because no dark file had gone by its end. If none has, each site now goes on after the faults with an upload and a dump, up to six times.
These runs were narrow, with the seed `ci` and K = 0.4, at `6cad057`.

| Run | Cases of P5 | Result |
|---|---|---|
| 75 s, with everything on 2 cores that other work also used | 4 | No dump was finished before the faults ended. **The run failed** "Writes go on", for 73 calm seconds, which the short run does not judge. 376 of 1,279 calls were never answered, and 5 files were written. P6 and P7 had no case, so the short run would still fail when starved this far |
| `--seconds=-24`, so no faults and a few seconds of users | 2 | No breach |
| The same without the further dumps | 1 | No breach. It was meant to have no case, and so shows nothing |

Two breaches of earlier runs had never been traced, and their records are gone. One was "the last good copy stays", for an upload that was deleted and sent again
under a new id. Seed 28101 had a breach of that shape, because the start of the upload was among its lost writes; the two above have it too, and we cannot show which cause it was. The other was
a deletion that the feed did not tell of. No run here had that.

## On 40 VMs, at `3b1c7cc`

The method was that of the last round, but for the census of one site in each deployment, which began six minutes after the users had stopped.
Our own last power loss had killed it. That gave those rules more time. [The findings](../fault-testing.md#a-fifth-listing) are beside it.

| Seed | K | Faults | Calls | Copies | Deletions | Breaches |
|---|---|---|---|---|---|---|
| 71000, `--sick` | 1 | 318 | 247,408 | 24,545 | 22,046 | None |
| 71001 | 1 | 356 | 242,691 | 23,783 | 22,338 | None. A wrong check reported one |
| 71002, `--sick` | 3 | 323 | 410,343 | 33,240 | 32,578 | None |
| 71003 | 3 | 349 | 486,291 | 47,175 | 48,000 | None |
| 71004, `--sick` | 2 | 321 | 292,122 | 28,629 | 28,111 | None |

In namespaces, seed 7101 had 294 faults and no breach. Nor had seed 1603 with `--sick`, in 163 faults. It had twice left about 36 copies
undeleted, before a task that was cancelled ahead of its first step was made to let go of its files. It now ran on a quieter machine, and with the new stories.

## On 40 VMs, at `52d693f`

Five deployments of commit `52d693f` ran at once on 40 VMs, by [these steps](../../docs/testing.md#on-separate-machines), with 640 s of faults.
A VM had 4 cores, or 2 for the look-up API. Round trips to and between the stores' sites were set to 20 to 140 ms. Wrong clocks
were real. Partitions and power losses came from outside the VMs, and hit all five deployments together. Each run was made once.

| Seed | K | Faults | Calls | Copies | Deletions | Longest time with no write | Breaches |
|---|---|---|---|---|---|---|---|
| 68005, new | 1 | 412 | 239,292 | 25,466 | 28,230 | 17 s | None |
| 68016, new | 1 | 414 | 267,674 | 29,230 | 30,082 | 18 s | None |
| 68018, new | 3 | 415 | 563,472 | 46,859 | 49,074 | 18 s | None |
| 66019 | 3 | 412 | 560,236 | 43,831 | 48,074 | 40 s | None |
| 63007 | 3 | 418 | 682,756 | 74,701 | 79,220 | 23 s | None |

Each of the longest times without a write spans two or more faults in the catalogue.

| The 2,071 faults | Count |
|---|---|
| Kill, restart, keep down, pause | 353, 337, 385, 399 |
| Partition, 4 of them of a primary whose Patroni was paused; one-way partition | 35, 30 |
| That primary's successor frozen for 7 s, soon after its promotion | 3 |
| Wrong clock, 11 of them a catalogue's | 76 |
| Power loss at one catalogue machine; at all three; at a service machine; at a site | 15, 5, 5, 10 |
| The primary's machine destroyed and replaced; an old catalogue disk; an empty one | 2, 2, 2 |
| A store refuses, hangs, crawls, corrupts, loses its mount | 82, 82, 81, 83, 84 |

After all three catalogue machines had lost power for 4 s, they were in step 10 to 18 s after their start. Nine rewinds were cut
short, and those disks were cloned again. The primary's clock was two hours ahead under seeds 68016 and 63007, so the end of their timers
was not judged for 2,514 and 18,184 files. It was two hours behind only in the round before.

The three rounds before this one [found four bugs](../fault-testing.md#a-fourth-listing), all fixed in this commit.
Faults this rare can pass a round unseen. Two of the seeds are repeats:

- **66019** had left the catalogue down for good. Power losses had spoilt both standbys' disks, and we then destroyed the primary's. That broke the
  test's own rule, which is to destroy a disk only while the three nodes are in step. This time we kept to it.
- **63007** had failed twice, each time through a bug in the stand-in: it missed the census, and later a file's bytes were
  lost before its upload was answered. The first fix [lightens the load](../abandoned-uploads.md) on a throttled store, to what a real
  link would carry, so this pass does not show that Kestrel became faster. It kept its first workload, with no drain, dates or exact quotas.

### Planted bugs

These runs had network namespaces for machines, and the code of `beca69d`. Each was made once.

| `--plant` | Run | Found, among others, as |
|---|---|---|
| `no_fence` | 90 s, with 4 cuts of the primary from its standbys | P2: 502 answers missed an acknowledged rule, and 2,424 times a file was missing |
| `unfenced_reads` | 110 s, with 5 faults of the kind `stale primary` | P2: 294 answers missed an acknowledged rule. P1: 249 listings of replicas that were not there |
| `no_witness` | 70 s, `--without catalogue --without stores`, with the next two | P4: 3 last copies deleted |
| `reused_path` | The same | 228 paths written twice |
| `ok_too_early` | The same | P3: 4,695 times a file lacked a copy under a rule that said OK |
| None, but `--set audit.grace=1s` | 60 s, `--without catalogue` | P5: 21 dark files deleted too soon |

## On 48 VMs, at `6097c7e`

The method was that of the last round. A new primary was frozen beside a deposed one seven times. Seeds 65002 and 65014 repeat those
below, with other faults from outside. [The findings](../fault-testing.md#a-fourth-listing) are numbers 20 and 21.

| Seed | K | Faults | Calls | Copies | Deletions | Longest time with no write | Breaches |
|---|---|---|---|---|---|---|---|
| 66006 | 1 | 405 | 253,549 | 28,848 | 31,666 | 31 s | None |
| 66017 | 1 | 402 | 259,337 | 26,388 | 28,241 | 24 s | None |
| 66019 | 3 | 407 | 362,871 | 32,386 | 20,998 | For good | The catalogue did not come back, so there was no census, and erased files stayed |
| 63007 | 3 | 419 | 673,113 | 75,386 | 79,024 | 38 s | P3: one of 4,749 rules was stuck with a lost file, whose upload had not been answered |
| 65002 | 1 | 404 | 241,303 | 27,924 | 29,442 | 18 s | None |
| 65014 | 3 | 415 | 605,920 | 53,663 | 59,720 | 41 s | None |

In namespaces just before, seed 65103 had 145 faults at `cbf286e` and no breach. The three planted bugs that need no fault of the catalogue were found again.

## On 32 VMs, with the checks of the fourth listing

The method was that of the last round, but no new primary was frozen on purpose. Each seed was new, and was run once.
[The findings](../fault-testing.md#a-fourth-listing) are numbers 18 and 19, and neither had been fixed at `739d5f0`.

| Seed | Commit | K | Faults | Calls | Copies | Deletions | Longest time with no write | Breaches |
|---|---|---|---|---|---|---|---|---|
| 67063 | `739d5f0` | 1 | 416 | 254,145 | 28,478 | 31,010 | 13 s | None |
| 67065 | `739d5f0` | 1 | 413 | 266,425 | 28,813 | 30,359 | 52 s | 6 look-ups missed a good replica |
| 67070 | `739d5f0` | 3 | 406 | 696,838 | 69,723 | 78,517 | 32 s | None. A wrong check reported one |
| 67077 | `739d5f0` | 3 | 404 | 557,890 | 45,702 | 49,396 | 40 s | None |
| 65002 | `7e75488` | 1 | 404 | 260,014 | 28,573 | 30,279 | 18 s | P3: two rules were never met |
| 65012 | `7e75488` | 1 | 414 | 270,742 | 27,677 | 28,893 | 21 s | None |
| 65013 | `7e75488` | 1 | 416 | 253,119 | 29,100 | 32,484 | 36 s | None |
| 65014 | `7e75488` | 3 | 415 | 690,677 | 68,656 | 78,241 | 52 s | 15 look-ups missed a good replica. 5 of 5,048 rules were late |

No file and no acknowledged write was lost. The late rules that we read waited for large files at one throttled store, before
[the stand-in's change](../abandoned-uploads.md).

## On 32 VMs, at `1d31bee`

| Seed | K | Faults | Calls | Copies | Deletions | Longest time with no write | Breaches |
|---|---|---|---|---|---|---|---|
| 63001 | 1 | 409 | 283,202 | 32,897 | 33,512 | 25 s | None |
| 63005 | 1 | 420 | 281,367 | 32,127 | 32,872 | 19 s | None |
| 63006 | 1 | 415 | 265,231 | 26,572 | 28,270 | 33 s | None |
| 63007 | 3 | 419 | 703,779 | 74,416 | 84,518 | 19 s | 13 of 4,762 rules were not OK after four minutes, and 2 spare copies had not gone |

No file and no acknowledged write was lost. The late work finished unaided, and a second census of that cluster found no breach.
The primary's clock was two hours ahead in all four runs, so the end of their timers was not judged for 1,900 to 15,000 files in each.
`8bd7ce6` then ran in namespaces, with 149 faults and no breach (seed 64011, 240 s, K = 0.6).

## On 32 VMs, at `7e1c297`

The machines and the method were those of the last round. The first two seeds were picked for putting the primary's clock two
hours behind and ahead. [The findings](../fault-testing.md#a-third-listing) are numbers 16 and 17.

| Seed | K | Faults | Calls | Copies | Deletions | Breaches |
|---|---|---|---|---|---|---|
| 62002 | 1 | 400 | 252,898 | 30,396 | 31,421 | A revoked token was accepted once |
| 62004 | 1 | 404 | 269,725 | 32,534 | 32,860 | None. A wrong check reported 64 |
| 62005 | 1 | 419 | 250,857 | 29,469 | 30,314 | A revoked token was accepted twice |
| 62006 | 3 | 418 | 693,685 | 71,748 | 80,139 | The same, 4 times. 3 listed replicas were empty after a power loss |

Two catalogue machines were destroyed and replaced. One was the primary, and the other had been until some seconds before. There were
four old disks, and no empty one. The longest time with no acknowledged write was 27 s.

## In namespaces, just before

| Seed | Commit | Faults | Result |
|---|---|---|---|
| 61001 | `5cf4c9b` | 179 | No breach, except from two mistakes in new checks, which this run was to try |
| 61006 | `ff2a733` | 22 | No breach. It rehearsed the steps for separate machines, on loopback addresses |
| `ci` | `dd86199` | Not kept | P4: finding 15. Its record was deleted by mistake |
| 61007 | `dd86199` | 20 | Only moves, and stores that corrupt: 4 breaches of P4 in 11,253 deletions |
| 61008 | `23c4ecd` | 20 | The same after the fix: none in 11,311. A wrong check reported 4 missing events |
| `ci` | `23c4ecd` | Not kept | No breach |

## On 14 VMs

Two deployments ran at once on 14 VMs, by [these steps](../../docs/testing.md#on-separate-machines), for 520 s. Each VM had 8 cores,
except the second deployment's two service machines, which had one. Round trips between sites were set to 20 to 200 ms.
Each deployment's look-up API shared a VM with the other's stores. Partitions, power losses and replacements came from
outside the VMs, and wrong clocks were real. Each run was made once.

| Seed | Commit | K | Faults | Calls | Copies | Deletions | Breaches |
|---|---|---|---|---|---|---|---|
| 7301 | `299fea0` | 1 | 326 | 142,316 | 22,866 | 24,794 | **P3:** one rule was called OK as it expired. **Two datasets missed their subscription's rule** |
| 7302 | `299fea0` | 0.6 | 296 | 92,232 | 12,271 | 13,629 | None |
| 7304 | `dcb0a32` | 1 | 338 | 159,223 | 21,905 | 24,811 | None of P1 to P7. **Deletions for 28 files or replicas were put off by two hours** |
| 7305 | `dcb0a32` | 0.6 | 305 | 78,099 | 8,384 | 8,516 | None |

No file and no acknowledged write was lost. [All three bugs](../fault-testing.md#on-separate-machines) were fixed.
The last fix first ran in namespaces: 116 faults at `ba70170` with no breach, in two runs of 100 s (seeds 7417 and 7464).
Those seeds and 7304 were picked for putting the primary's clock two hours behind, as 7301 had.

| The 643 faults at `dcb0a32` | Count |
|---|---|
| Kill, restart, keep down, pause | 105, 104, 116, 120 |
| Partition; one-way partition; a primary cut from its standbys with its Patroni paused | 10, 12, 3 |
| Wrong clock, 2 of them a catalogue's | 24 |
| Power loss at one catalogue machine; at all three; at a service machine; at a site | 6, 1, 1, 1 |
| The primary's machine destroyed and replaced; an old catalogue disk; an empty one | 1, 1, 1 |
| A store refuses, hangs, crawls, corrupts, loses its mount | 28, 27, 28, 28, 26 |

No write was acknowledged for 21 to 24 s when all three catalogue machines lost power for 4 s; [a likely cause](../failover.md#two-long-gaps-on-separate-machines)
is fixed. The longest such gap was 46 s, when each new primary in turn was cut off with its Patroni paused, so that two nodes were
out at once. A replacement machine was in step 15 s after its command.

## Long runs on one machine

These had eight network namespaces as machines, and simulated power losses, on one shared 32-core AMD EPYC VM.

```sh
python -m tests.faults run /tmp/run --seed 9103 --seconds 480 -k 0.6
```

These six, with new seeds and each made once, inflicted **1,649 faults with no breach**. In the first four the load average
was 50 to 130, so the catalogue recovered slowly and many calls were repeated.

| Seed | Commit | Seconds | Faults | Calls | Copies | Copies cut off | Deletions |
|---|---|---|---|---|---|---|---|
| 9103 | `4655e8d` | 480 | 289 | 74,160 | 11,064 | 269 | 10,932 |
| 9104 | `4655e8d` | 480 | 284 | 68,792 | 9,878 | 234 | 10,490 |
| 9105 | `d8a9aa9` | 450 | 284 | 39,913 | 3,197 | 28 | 2,570 |
| 9106 | `d8a9aa9` | 450 | 271 | 40,807 | 3,054 | 10 | 2,846 |
| 81501 | `ad443a5` | 420 | 264 | 70,219 | 10,388 | 72 | 10,901 |
| 81502 | `ad443a5` | 420 | 257 | 85,712 | 12,070 | 71 | 12,520 |

| Faults in the first four | Count |
|---|---|
| Kill, restart, keep down, pause | 167, 170, 187, 189 |
| Partition; deaf; mute | 59, 55, 52 |
| Primary cut from its standbys; the same with its Patroni paused | 8, 7 |
| Wrong clock, 3 of them a catalogue's | 39 |
| Power loss at one catalogue machine; at all three; one destroyed and replaced | 4, 4, 1 |
| Old catalogue disk, empty one | 1, 2 |
| A store refuses, hangs, crawls, corrupts, loses its mount | 36, 35, 38, 37, 37 |

A further run of only power losses, destroyed nodes and wrong clocks in the catalogue (seed 9107, 8 faults) had no breach.
Nor had two runs with the quicker failover: 180 faults at `52fed86` (seed 60517), and 123 at `4ab5dc0` (seed 73342).
Only seed 81502 put a catalogue's clock two hours ahead.
Earlier runs, of over 3,000 faults, lost no file and no acknowledged write. [The journal](../fault-testing.md) has
what they did find, and each change to the checker.

## Five deployments at c06ab7c

Five deployments of commit `c06ab7c` ran at once on 40 VMs, by [these steps](../../docs/testing.md#on-separate-machines), with 540 s of faults.
A VM had 4 cores, 3 at a site, or 2 for the look-up API. Round trips to and between the stores' sites were set to 20 to 100 ms. Wrong clocks
were real. Partitions and power losses came from outside the VMs, and hit all five deployments together. Each seed was new, and was run once.

| Seed | K | Faults | Calls | Never answered | Copies | Deletions | Longest time with no write | Breaches |
|---|---|---|---|---|---|---|---|---|
| 72000, `--sick` | 1 | 328 | 234,326 | 2.0% | 20,083 | 18,005 | 43 s | None |
| 72001 | 1 | 340 | 247,263 | 0.6% | 23,978 | 23,188 | 24 s | None |
| 72002, `--sick` | 3 | 334 | 392,559 | 4.9% | 31,194 | 28,101 | 28 s | None |
| 72003 | 3 | 344 | 434,522 | 2.8% | 37,663 | 37,892 | 15 s | None |
| 72004, `--sick` | 2 | 319 | 265,997 | 5.2% | 19,759 | 17,143 | 21 s | None |

Each of the longest times without a write spans two or more faults in the catalogue. A call was never answered if its client gave up after 60 s,
or lost power. So these runs show that the promises hold, but not that the service stays usable under so many faults at once.

| The 1,665 faults | Count |
|---|---|
| Kill, restart, keep down, pause | 252, 240, 280, 282 |
| Partition; one-way partition | 25, 10 |
| A catalogue machine cut from the services; a service machine cut from the stores | 10, 10 |
| A catalogue's disk hangs, crawls; a migration is frozen | 11, 11, 36 |
| Wrong clock, 14 of them a catalogue's | 97 |
| Power loss at one catalogue machine; at all three, counted for each; at a service machine; at a site | 10, 15, 5, 10 |
| An old catalogue disk; an empty one | 3, 5 |
| A store refuses, hangs, crawls, corrupts, loses its mount | 70, 72, 72, 69, 70 |

A catalogue's clock was two hours ahead under seeds 72000 and 72002, so the end of their timers was not judged for 6,401 and 7,853 files.
No VM was destroyed. Three more runs of the same commit had no breach either:

| Seed | Machines | Faults | Calls |
|---|---|---|---|
| 7201, `--sick` | Network namespaces on 8 cores | 236, with a destroyed catalogue machine | 204,910 |
| 7202 | The same | 254, with two of the kind `stale primary` | 210,114 |
| 72005, `--sick --timed -k 5` | 8 VMs of 4 cores | 8, [one at a time](../sick-machines.md#the-runs-before-that) | 1,043,157 |

The mover's rate for bulk copies changed after these runs. At `c84e8ae`, which has that change, seeds 7300 and 7301 ran in namespaces for 120 s at K = 2,
with 69 and 65 faults and no breach.

## On 40 VMs, at version 0.2

Five deployments ran at once on 40 VMs, by [these steps](../../docs/testing.md#on-separate-machines), with about 335 s of faults. Three had `backup.to` set.
Partitions and power losses came from outside the VMs. Each seed was new, and was run once.

| Commit | Seeds | Faults | Calls | Result |
|---|---|---|---|---|
| `d137d51` | 91000 to 91004 | 1,046 | 1,462,414 | No breach |
| `85bff00` | 92000 to 92004 | 1,009 | 1,399,787 | Kestrel broke no promise, but two runs failed |

- Under 92000 a standby never started again, and two deployments ended with the primary's connections used up by dead sessions.
  [Both are fixed](../failover.md#two-faults-that-cost-no-data), but the fixes have not run on separate machines.
- Under 92002, power losses interrupted the test's own faults. That left a store corrupting three reads, and a copied catalogue disk with an empty
  `pg_control`. The version that was tested did not clone such a disk again by itself. [On one machine](#wider-faults) that seed has since had no wrong read.
- Four restores to the latest moment gave the same files, rules and counters.

Faults overlap in these runs, so they show that the promises hold, but not that the service stays usable meanwhile. In
[a longer round](#five-deployments-at-c06ab7c), up to 5% of calls were never answered, and writes stopped for up to 43 s. No VM was destroyed.
