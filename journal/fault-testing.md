# Fault testing

**Status:** in use. [The manual](../docs/testing.md#the-fault-test) says how to run it.

## The problem
The other tests were written with the code, and force the interleavings that their writers thought of. We needed a judge
that knows only the promises. The checker was written from the design's promises, the manual and `/openapi.json`, and
landed before its writer read the catalogue or the daemons. Figures are in `docs/performance/faults.md`, and earlier ones in
[fault-testing/runs.md](fault-testing/runs.md). The changes since 0.3 were [read for strictness](fault-testing/changes-since-0.3.md), and so were [those since 0.4](fault-testing/changes-since-0.4.md).

It passed at 0.4 in spite of many bugs, and got [staged cases](fault-testing/staged-cases.md) for that.

## Choices
- **Intervals, not a linearizability search.** Each rule and link has one writer, so it surely holds from the answer that
  made it until the sending of the first call that could end it. That is a few lines a promise, and judges 74,000 calls in
  5 s. It cannot see a wrong order between two calls that overlap. No search was built.
- **The stores are the truth.** Deletions and listings are judged from their logs and final bytes, never from SQL.
- **No controller.** Each machine draws the same list from the seed and carries out its share. "The primary" is
  resolved by each catalogue machine for itself. So the same commands serve namespaces and separate machines.
- **Silent partitions.** Outgoing packets go to a link address that nobody has, and incoming ones meet a blackhole rule.
- **A preloaded clock** of 40 lines, since time namespaces cannot shift the time of day. It does not reach etcd.
- **Damage only under a second locked copy**, whose rule is then often removed unannounced. So every loss of a file is
  Kestrel's fault, and the witness is what prevents it.

## What it found
1. **An unmounted store's 404 counted as a deletion.** Five files of an erased dataset were still on the disk six minutes
   later; a check added for it found 65 such replicas in that run. As dark files they were over 5% of their store, so no
   audit would have removed them unasked. The driver now looks at the marker after a 404, and then sends the DELETE again.
2. **A removed rule came back.** A try timed out at a paused or cut-off API process, its repeat succeeded elsewhere, the
   rule was removed, and then the first try arrived. Ids were remembered only as long as the rule's row. Two rules in each
   of two runs; it showed first in a timing run, whose pauses are longer. Ids are now kept for good, at one small row a rule.
   Keeping them for a day would have rested the promise on a clock.
3. **By the same path an erasure could override its undo.** This was reasoned, not seen. Erasing now takes an id too, and
   the workload sends the late repeat itself. Other writes, such as an attachment or a lifetime, still have no id.
4. **The reaper dropped two tasks for good.** Both files had a leftover upload that had to be kept a while, and both met a
   clock that jumped ahead and back. We infer that the task came due under the one reading and the file was judged under the
   other; a test that makes the task due early drops it too. The reaper now keeps the task.
5. **A primary whose clock was two hours ahead for six seconds** leaves the lifetimes, upload windows and
   deletions of those seconds waiting for two hours. Nothing is lost. The queues were [mended later](#a-clock-that-is-set-back). The checker leaves out those files' timers and
   says how many: 1,219 of about 4,000 in a run with two such jumps, and 800 of about 8,000 with one.

## Wrong guesses
- **Random partitions would expose a missing fence.** Eleven did not: few cut the primary from its standby, for long enough,
  while clients still reached it. With that as a fault of its own, four were enough for 1,687 bad answers.
- **Unfenced reads alone would show too.** Six such faults showed nothing. Probably the processes leave a deposed primary
  too fast, and their connections to it are all stuck in commits. `tests/launcher/test_failover.py` forces that case.
- **A replica listed after a rule's acknowledgement is locked.** Nine were deleted within 70 ms of one. The design allows that
  while the rule's work is pending, and the rule did not say OK. The checker now asks for `pending: false` first.
- **A replacement is a good copy.** Four locked replicas were deleted while their store was sending wrong bytes. Kestrel had
  condemned them and begun again, which the checker allows, but it overlooked replacements that the store corrupted too.
- **Rules would all be OK minutes after the faults.** Ten waited for uploads whose bytes never came, as they should for
  `upload.window`, an hour. The run now shortens that wait like the others.
- **Recovery can be read from copies a second.** Datasets are heavy-tailed, so a killed expirer seemed to cost 6 s and a
  killed etcd 9 s. The report now follows each upload's second copy.
- **Seventy-five seconds reach every promise on any machine.** On two starved cores they reached neither P6 nor P7. Users
  now take the stories in turn, and go on for 25 s after the last fault.

## A second reading of the checker
Its changes after failed runs were read by a model that wrote neither it nor the product, and tried on the saved records.
- **Asking for `pending: false` went too far.** The old check was wrong, but nobody asks an upload's own rule for its
  progress, so most locks were never proven. We added 6,198 deletions of locked replicas to one record, and the checker
  found 1,450. Now a look-up also proves a lock if the copy is younger than the rule, or 30 s have passed. It finds 6,160.
- **The excuse for wrong bytes covered any copy that had ever lived through such a spell**, since a locked replica is
  replaced whatever the reason for its deletion. It now lasts 30 s. Kestrel does delete such replicas, good on disk, before
  their replacements arrive: 8 to 22 in each of six long runs.
- **Any machine's wrong clock excused an early deadline**, though only the catalogue's is used. Narrowing that showed five
  condemned copies whose rule ended 1.6 s later, too soon for a replacement; the checker allows that case.
- **A jump of two hours excused every rule of those datasets from ending OK.** Now only one that awaits an upload is.
- **Merged writes ignored the number of a try**, so a late start of an upload put a detached file back in its dataset.
  This was found by reading, and `tests/scenarios/test_late_tries.py` forces it. A first try writes no row: its batch
  looks for repeats once, after its work. The test's users now number their tries, and are excused less.

## Large files, power and load
A later round, by a model that wrote neither the product nor the test, added what the first had left out.

- **Power loss on one machine.** Two more requests for separate machines were refused. So each catalogue machine got an
  ext4 file system on a loop device, which `EXT4_IOC_SHUTDOWN` stops without a flush. That drops unsynced writes as a power
  cut does, but tears no block. With no rest between such faults, almost no write was acknowledged between them, so there
  was nothing to lose; each is now followed by 15 s.
- **Unfenced reads show once three things meet:** the old primary's Patroni is paused, so that it does not step down; an API
  machine reaches no other server; and that machine gets no writes, whose stuck commits would take all its connections.
  Five such faults gave 210 stale answers. We added the three together, and did not try them apart.
- **The allowance for wrong bytes is gone**, now that a condemned replica stays until it is replaced. Its clause for rules
  that end within 30 s was never sound: P4 is about the moment of the deletion, and Kestrel cannot know that a rule will be
  removed.

### What that found
6. **A rewound primary could be "starting up" for ever.** It was first seen at K = 3, and taken for a slow rejoin on a busy
   machine. At K = 20 its log showed why. `pg_rewind` removes the WAL segments that the new primary lacks, sparing those from
   the last common checkpoint's *record* on. Replay starts at that checkpoint's *redo point*, which under load lies in an
   earlier segment. The watchdog rescued only standbys that were running, so the next failover stopped all writes. We could
   have kept more WAL on every node, but `pg_rewind` would copy all of it. A wrapper now hard-links the segments and puts
   back the few that are needed. The watchdog also clones a node that is stuck while starting: with the wrapper taken out,
   that came 75 s later, on a starved machine.
7. **One large file got 85 copies at its own store.** Its lone witness had to be read, which for a large file is a copy. The
   reaper asked again at each retry, each copy left something to delete, and a hundred tasks then competed for it. A second
   request for a reading is now dropped.
8. **Such a copy, if cut short, stayed for a day**, with tasks that ran every 30 s. It now gets 45 s and a second a megabyte.
9. **Deletions slept for ten minutes after a slow clock.** A store fell sick while the clock was two hours behind, so it
   seemed to have been down that long. The reaper now times an outage itself.
10. **The catalogue's password was in PostgreSQL's log**, because all three nodes try to create the role and two fail.
11. **A storm of TLS handshakes that feeds itself.** At K = 20 on 16 cores, an outage of over 4 s makes the test's
    clients drop their connections and open new ones. The API processes then spent 80% of their time in handshakes, at 2.4 ms
    each with OpenSSL 3.0, with 7,500 abandoned connections waiting. Uploads fell to a tenth and stayed there. We guessed that
    the order was to blame, and built a listener that greets the newest first and skips those that have hung up
    (it later became `net/listener.py`). The same collapse followed. Sending no session tickets
    saves only a fifth of a handshake. The test's client may share the blame: its 4 s include the wait for one of its own
    connections, so a long queue makes it drop healthy ones. Later its time was started at its turn instead, and four faults at
    K = 20 gave no collapse, though on a quieter machine. That is as strict about the promises but gentler on the API, so the
    weakness stood for clients of the first kind. It was [mended later](impatient-clients.md), and the test's client is of that
    kind again.

The checker was wrong once. A large PUT timed out, Kestrel found it short and refused it, and then its last bytes arrived.
Deleting that was called the loss of a last copy, in three runs. It is now allowed, but only if the PUT was never
acknowledged and the file was not yet known to be verified.

### A clock that is set back
Work that is stamped by a fast clock waits for the right one to catch up. Refusing to work under a clock that disagrees with
the standbys' would not help a single server, and PostgreSQL has no steady clock to offer SQL; we built neither. Instead a
trigger notices a heartbeat that lies in the future, and the expirer then brings the queues forward, which is harmless since
a task only says where to look. Movers hold their tasks in memory, so they ignore the wait of one from the future.
Lifetimes and erasure windows are left alone: nobody knows which reading was right, and late is the safe side.

## On separate machines
A model that wrote neither the product nor the test listed the promises again from the design and the manual, before reading
the checker. Seven checks came of it (`further_checks.py`), and six rows for promises that only single tests check. The test then
ran on 14 VMs, twice, with 1,265 faults. Over 4,000 faults in namespaces had shown none of these three bugs.

12. **A rule with no copy was called OK**, once in 100,196 cases. A progress call finds the rule in one statement and reads its
    counters in the next. The rule expired and lost its locks in between, and nothing unmet is OK. That call took 2.2 s. We
    suppose that real round trips and paused machines widen a gap that is tiny on loopback. The second statement now
    leaves out a rule that has ended, for every caller.
13. **Two datasets never got their subscription's rule.** They were made while the primary's clock was two hours behind, so
    they seemed older than the subscription. Nothing would have retried or reported it. "New" is now decided by id. One of the
    new checks found this in its first long run.
14. **Deletions slept for two hours after a slow clock**, in the repeat. A witness that was verified "in the future" had two hours
    left to settle, and that delay was saved after the clock had been put right. We had guarded against a clock that is set back,
    and this is one that is set forward. The delay is now at most the store's settling time, or 5 s.

Each has a test that fails without its fix. Two of the three needed the primary's clock to be far behind, which a run draws
seldom: the catalogue's lane has about 30 faults, and two of them are clocks. So the repeats used new seeds that were picked
for holding that fault.

One new check was wrong. It called a `DuplicateRule` refusal unjust, though the earlier rule's removal had never been
acknowledged. It now allows that refusal only if it names a like rule that may still stand.

## A third listing
Someone new listed the promises from the design and the manual before reading the checker's code. The manual made several that only
single tests checked, and that a fault could break: revocation, the pause of deletion, tape, the events of replicas, and the quota
of a growing dataset. Those are checked now, as are closing a dataset and changing a rule. The planted bugs are still found.

15. **A moved rule's old copy was deleted before the new one existed.** The short run failed once. A store had sent wrong bytes
    for a moment, so the replica was condemned, and the lock that a move leaves behind held only available replicas. Each file kept
    another copy. The manual could be read as allowing this, since no rule wants a copy there any more. But the store may be
    mistaken, which is why an unmoved rule keeps such bytes, so the product was changed and not the checker. A run of nothing but
    moves showed four cases, each condemned first, and none after the fix.
16. **A revoked token was accepted** as much as 9 s later, in 7 of about 41,000 uses. Just after a pause or an outage, an API process
    served calls before its poll for revocations had caught up. A remembered token now counts only if a fenced poll began in the
    last 0.75 s. The next round had no such case in 42,358.
17. **Three listed replicas were empty after a power loss.** Their stand-in was restarted between writing and syncing them, and then
    gave their checksums from the page cache. Those VMs keep unsynced pages for ten minutes, and the power went after four.
    That breaks what Kestrel assumes of a store, and a real one could do the same within its write-back time. The files had other
    copies, and were repaired within 3 s of a report. The stand-in now syncs before it gives a checksum.

The new check of events was wrong twice, and each change was made only after reading the file's story at its stores.
- A copy that was given up and later found good arrives as `replica.recovered`, with no `replica.copied`.
- A path can rightly be deleted twice: once before a late copy lands, and again when the audit finds it. Each write after a
  deletion now allows one more event.

**One run at K = 3 missed its census by 13 rules.** We put that down to too much load for the throttled stores, and left the census's
patience alone. The cause was [in the stand-in](abandoned-uploads.md).

**Is the test of full disks still as strict?** It had failed once, waiting for all three etcd members to need room, and was changed
to make them need it. With the guard taken out of the product, both forms fail. Whether two members are alive to replace the third
depends on which stops first, so a new case fills only one disk.

## A fourth listing
Someone new listed the promises from the design and the manual before reading `docs/promises.md`. The largest gaps were two ways in which
data leaves: a drain, and a date that erases. A store is now filled and drained over and over, and dates are kept, moved, cancelled or set by
a stranger, so that P4's checks apply to both. New checks cover a drain's end, undos, erasures during a pause, a limit that is met to the byte,
and the stores that are said to have a whole dataset. None of them has found a breach. Older checks found these:

18. **Two rules stayed replicating for ever.** A mover read its rules at a deposed primary, and dropped their tasks.
    [fencing-the-daemons.md](fencing-the-daemons.md) has the story.
19. **Good replicas were called lost as their store's mount came back.** A store lacked its mount for 2.1 s, and probes got 404. The mount
    returned, the look at the marker passed, and 0.1 s later the replicas were marked bad. 15 of 138,474 look-ups missed one, and some
    showed a file with no replica. The five files that we followed were recovered or copied again within 13 s. Finding 1 was the same
    gap in deletions, whose fix asks again after the marker. Probes now do so too (`tests/audit/test_brief_unmount.py`).
20. **A stand-in vouched for zeros after a power loss.** It cached a file's checksum, and then synced the file. The power went in between, and
    the size and the checksum survived without the bytes. The PUT was never answered, but the verifier found the upload and believed the store.
    Two seconds later the replica was found bad, and its rule stayed stuck with a lost file. The checksum is now cached after the sync. A real store with
    that order would do the same, since Kestrel does not read a new upload.
21. **The catalogue stayed down for good** after two rewinds were cut short and we destroyed the primary.
    [failover.md](failover.md#a-rewind-that-is-cut-short) has the story. We had not checked that the nodes were in step, as the test's own schedule does.
    The last round met nine such rewinds in five runs, so they are not rare under these faults.

The check of locked replicas was wrong once. A replica was condemned, replaced at its store and then deleted, as the manual says it may be.
Its rule's second copy had yet to arrive elsewhere, so the check found too few stores. It now allows a deletion that leaves a good
copy at the same store, as it always had for a rule of one copy.

## A fifth listing
Release 0.2.0 made new promises and rewrote the mover, the API's gate and the storage of replicas. A model that wrote none of it compared the manual
with the checker. The largest gaps became `side_stories.py`: uploads against a limit, a reservation that a newcomer must not spend, orders that lapse,
tokens after a suspension, 50 rules on a growing dataset, and a lost file in `kestrel status`. They have their own dice, so a seed draws what it drew,
under somewhat more load. Each new check fails on a made-up record, and four new planted bugs are found. None has found a breach in a run.

22. **Lifting a suspension revived the account's erasures,** if the expirer had not looked meanwhile, as it does not during a pause of deletion.
    It was found by asking what the story of lapses should expect. [ending.md](ending.md#who-gave-the-order) has the fix.

**Were the tests still as strict?** Three things had been weakened without anyone's meaning to.
- The story of an overdrawn quota ran only if its dataset could be closed. Closing is now refused while a file has not arrived, which is likeliest in
  the large datasets that overdraw. It now goes on either way.
- The planted bug `no_witness` replaced a function that the reaper now uses only for witnesses that it reads. It replaces the whole check again.
- The mix's trace asked only whether a doomed replica had a lock before the update. Locks and replicas now change in one, so it asks about both sides.

The race of two charges was rewritten when the account's lock moved to the commit. We guessed that it would miss a lock that is only shared, and were
wrong: it failed in our one try. But that depends on timing, so a new test holds one charge between its last check and its commit.
The control for two reapers without the hold now accepts any breach of `kestrel check`, since the second write covers the first. It still requires both to be doomed.

**The checker was wrong twice,** and each change was made only after reading the file's story.
- A file that had been uploaded again was listed as lost. Its store had just begun to send wrong bytes, so that was a new loss.
  The first excuse took any such spell on trust. A second reader saw that a file which never came back could hide behind it, so the feed must now
  tell of a second bad replica too.
- A read got 404, 9 ms before its store lost its mount. The reader's clock was behind: it had stamped an answer 24 ms before the store stamped the write
  that was answered. Spells at stores were the one comparison of two machines' clocks that ignored `--slack`. The same record passes now.

**Slow answers are not judged.** At K = 2 and 3, with faults in every lane, the median call took several seconds for minutes, and 3 to 5% were never answered.
[Later runs](fault-testing/runs.md#why-calls-go-unanswered) show that most such tries never reach the API. Two API processes take the writes, and each is often down. The test's own clients used 60 to 90% of a core each, and they drop a connection after 4 s.
Earlier rounds did not count this. With one fault at a time at K = 5, the median was 0.2 s at worst in any 20 s, an overload included.

## Not done
- A scope that changes hands and back, keepers' bills, write-offs and retirements are not among the stories.
- The cost of faults at K = 20 was not measured on separate machines.
- None of the last runs drew a refusal that says "Nothing was changed", so that check had no case.
- Downtimes, restores and upgrades are not among the faults.
- The pause is checked for about 24 s after its `quiet_at`, once in a run.
