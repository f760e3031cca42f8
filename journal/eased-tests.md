# Did any eased test hide a fault?

**Status:** closed. One did, and one model was wrong. A model that wrote none of the code or the tests read each change. "Read" below means that nothing was run for it.

## Changes since 0.2

| Change | Outcome | Reason |
|---|---|---|
| The fault test's bound on `replica.deleted` counted every client's path | **Hid a bug. Strict again** | Now only a failed upload's path counts. The record of seed 73061, which had passed, then showed [two deletions of one replica](bugs/upload-deleted-twice-in-the-feed.md) |
| `test_import.py` no longer checked that a repeat leaves listed replicas alone | **Check brought back** | The old line was about the progress file, which is gone. Now a repeat runs while a store finds none of its files. It fails if both the importer and the API check again; either one's skipping is enough |
| `tests/support/audit.py` marks dumps as showing a new replica | Kept | The mark switches a safeguard off, so tests that a file must stay are harder with it. Without it 19 tests fail or cannot set up; the messages that we read were of files held for approval, as [the manual](../docs/audit.md#dark-files) says. `test_dark_evidence.py` tests the safeguard without the mark, and the fault test must see dark files go, through real dumps |
| Hypothesis has no deadline | Kept (read) | The deadline timed examples by the wall clock, and no property is about speed. The number of examples is unchanged. An example that has merely become slow now goes unnoticed |
| The endings model | **It was wrong. Mended** | Each of its four new rules is a sentence of [erasure.md](../docs/erasure.md): attaching withdraws an order, a displaced lifetime returns, an inherited rule is not ended, and "delete after" lapses. But it brought back a lifetime that was over when its file was attached, which the manual forbids. One seed of 48, number 14, showed that, with the product in the right; it is now always run. Seeds 24 and 41 erased nothing. The first eight seeds pass with any of the last three rules taken out, so those rest on `test_standing_orders.py` |
| The refusal in `test_an_undo_that_cannot_bring_a_rule_back_fails` is planted by SQL | Kept (read) | The old cause, a weight that is no number, no longer stops an undo, and has its own test now. The assertions on the exit code and the message are the same |
| `"7."` in `test_subscriptions.py` is found as a number | Kept (read) | The manual says that a number equals any spelling of it. `7.` was a number when asked for and not when stored, so the old expectation was the bug. Whole lists are still compared |
| `test_an_unmet_rule_that_came_back_lets_a_spare_copy_go`: the rule leaves B, and no longer A | Rightly changed, and **a case brought back** | The old test had an undo cost a moving rule its copy at a draining store. Without an erasure the rule keeps that copy until its new one is there, so the old expectation was wrong. But the case was then gone. A new test beside it runs it with and without the undo, and demands the same copies |
| The reservation test in `test_after_restore.py` holds its work up through `set_aside` | Kept (read) | The column that it used is gone. The assertions are the same, and the one on the reservation fails if the work is not held up |
| `tests/support/bearers.py` dates tokens a minute ahead | Kept, and **a case brought back** (read) | A revocation now reaches a minute further. A token that must be refused is hardest to refuse with that date, so those tests are stricter. But no test signed in any more with a token dated now, and `test_signing_in.py` does again. That a new token is refused for a minute after a revocation is the fix's cost |

## Changes that came with the wider faults and the fixes to uploads

A second model, which wrote none of these, read each. None hid a fault, and one case was brought back.

| Change | Outcome | Reason |
|---|---|---|
| The bound on `replica.deleted`; what a lost mount or corruption excuses; the named breach in `test_races.py`; the repeat in `test_import.py` | Stricter (read) | Each accepts only a part of what it did |
| A listing, or a contest of uploads, is not judged while its store may be in downtime | Kept (read) | A downtime hides replicas and refuses uploads, and another check demands that. Narrow runs have none. One whose call got no answer excuses its store to the end; seed 28104 had 11 downtimes and no such call |
| A late try with a story's own token may get 401 | Kept (read) | Every other call is judged as before. It excuses those tokens that no story revokes too, but only in late tries |
| A repeat that is told `store_silent` counts as an open upload | Kept (read) | One line of the source gives that answer, and only for a file with an open upload there. The bill is still compared to the byte |
| `waits=False` in `test_faults.py` | Kept (read) | It leaves out two new checks and no old one. So CI does not see a call that is never answered |
| Passed-over calls need prompt neighbours; a late `finish` is not judged; `recover` may fail for destroyed sole copies | Kept (read) | All three checks are new. The first still caught [a real one](bugs/slow-finish-never-answered.md). `finish` asks only for a check that Kestrel makes by itself too. Each file's listing after the restore is judged apart from the command's exit code |
| The endings model drops a displaced lifetime that was over at an attachment | Kept (read) | It is the model's rule for any other order that was due by then |
| `test_payers.py`: 80 bytes free, not 90 | Rightly changed (read) | An open upload takes its size twice. The figure is still exact, and twelve repeats still add nothing |
| A claim by Rucio's client at a silent store raises | Rightly changed (read) | The old success was [the bug](bugs/kl3-power-loss-after-checksum.md). The listing before and after is checked as it was |
| Two tests moved from `test_upload_copies.py` | **One case brought back** | That of the ids of 0.2 no longer had a failed attempt at another store, which must not be traced to the store that has the file. That of Rucio's claim asserts more than it did |
| The rig's `arrive`; `store_root` | Stricter (read) | The first now runs the real check. The second used to pass over every timeout |

## Earlier easings

| | What was eased | Outcome | Reason |
|---|---|---|---|
| KT1 | Conformance: a planted file for the stock client's PUT at stores that redirect, and no rate limit | Kept (read) | Kestrel refuses that client there, which `test_storage_systems.py` checks; the comment named the wrong file. `test_busy_stores.py` has the limit. The status codes are still exact |
| KT2 | The endings model accepted any postponement | Already strict again (read) | It asserts a cause for each. See also the row above |
| KT3 | A file that is lost again at a corrupting store | Kept (read) | It needs the fault at that store, in that time, and a second `replica.bad` that every reader heard. Six planted cases hold it so |
| KT4 | A 404 just before a lost mount | Kept, and **tightened** | The slack is zero on one machine. But any of these faults excused any wrong read. Now a lost mount excuses only a 404, and corruption only wrong bytes |
| KT5 | The tape's delay, and the rest between sick faults | Kept (read) | The checker's figure had to be the store's, and a longer delay gives Kestrel more time to be wrong in. The rest lets the next fault happen at all |
| KT6 | 5,000 datasets in `test_arrears` | Kept (read) | It is only the supply for the callers. No limit changed |
| KT7 | Whole days, a second look, a read-only witness | Kept (read) | The first two remove races of the tests' own. The third makes the case that the test is named for |
| KT8 | The control for two reapers took any breach | **Tightened** | It names the breach again. `test_check.py` shows that a deleted last copy is reported |
| KT9 | The mix's instrument, and the choice of K | Not settled | It bears on a figure for speed and on no promise. The README says that it was one run. We did not measure again |
| KT10 | Two harmless stories for reports of P4 | Kept (read) | A report is cleared only by a whole trace of one, and two planted bugs test that. The second story is a stated assumption. The 99 old reports stay unjudged |
| KT11 | A census that began late | No test was changed | That round says nothing about how soon rules are met. Later rounds had the usual limit |
| KT12 | Seed 92002 was not run again | Run again | No read was wrong. [The runs](fault-testing/runs.md#wider-faults) has what else it showed |
| KT13 | A wrong clock on the primary | **A real limit, and stated** (read) | Lifetimes still end early by a jump, until the primary hands over. That takes no last copy, and an undo window loses a minute at most. P1 to P7 are still checked for those files; their timers are not |
| KT14 | Bytes of a PUT that was given up or late; a replaced bad replica; a second clean-up | Kept (read) | The first ends once the file is known to be verified, and nobody was told that those bytes were safe. The second needs the replacement to be there first. The third needs a write in between. Each has a planted case on either side |
| KT15 | "A store keeps what it has given a checksum for" | It hid a real loss, [fixed apart from this review](bugs/kl3-power-loss-after-checksum.md) | The assumption now holds only after the settling time. The README has what is left |
| KT16 | Destroy a machine only while all three are in step | Kept (read) | A node in mid-rewind has no usable disk, so that would be two at once. The catalogue then waits, and [failover.md](../docs/failover.md#when-it-waits-for-you) says so |
| KT17 | Assumptions about late tries | Tested now | They are left only for Rucio's client, which cannot number its tries. The fault test's proxy now holds numbered ones back |
| KT18 | A lock must be proven | Kept (read) | From outside, a deletion decided just before a rule cannot be told from a wrong one. P3 still catches a rule that says OK meanwhile, and `test_races.py` forces the race |
| KT19 | Waiting for a revocation; pending work; the full disk | Kept (read) | The fault test holds revocation to one second. The listing is still compared exactly for each state. The disk test now forces what it waited for |
| KT20 | Assumptions on kinds, patience, tokens, rot and clocks | Real limits, and stated (read) | The one on rot hid a loss, [since narrowed](bugs/known-KL1-rotten-large-witnesses.md). The README lists what is left of it, and of an XRootD partition that is away |
| KT21 | Tests that are skipped without root and the like | Kept (read) | Each skips on a probe of the machine, and never on its own failure. Without root the main fault test passes without partitions and power losses, and does not say so |

## Two later changes

- `_failed_on_wrong_reads` in `faults/checker.py` was read by a model that did not write it, and is kept. It excuses only a path whose client heard nothing
  but `failed`, during a spell of corruption at that store, and that was deleted before the file was ever verified.
- `audit/test_stale_dumps.py` starts no story while 100 are open, since on a busy machine they piled up until the test timed out. A second model read
  that, and it is kept. With a load of 50 to 77 on 32 cores, one run skipped 38 stories of 791, and its dumps showed 225 unlisted paths where 25 are demanded.
  A run without the limit passed too. Every story that starts must still end, so a stall cannot hide behind it.

## Changes that came with the last fixes

Another model, which wrote none of these, read each. None hid a fault, and four cases were brought back. Those pass, but for the open bug that one shows.

| Change | Outcome | Reason |
|---|---|---|
| `test_full_stores.py` lost its tests of divided datasets, when that division was undone | **Cases brought back** | Only one of four kinds of rule was left with an expected failure of [the open bug](bugs/kp2-rooms-add-up.md), and the check that such a rule keeps its terms went too. All four have both now. The latter fails if a locked rule is divided |
| There, a store is full and no longer nearly full | **A case brought back** | It was changed because it passed while its bug was open. Both cases run now |
| There, the store that a rule waits for has 500 bytes and not 900 | Rightly changed (read) | With 900 the rooms add up and the rule is divided, which the next test demands |
| `test_access.py` pauses the verifier while it looks for names that lead out of a root | **A case brought back** | It then saw only the client's paths. It now finishes the uploads, and checks the paths of Kestrel's copies too |
| There, the owner's URL is a listed one | Rightly changed (read) | An upload's URL no longer names the replica |
| `test_lost_answers.py` used Rucio's class in place of its command | **A case brought back** | The command may log the cut connection, and no other error. It fails without the fix, although the command then still exits 0 |
| The attach test of `test_repeats.py` no longer demands the attach before the wait | Rightly changed (read) | That order was undone, and [its bug](bugs/restart-orphans-rucio-upload.md) is a known issue with an expected failure. The wait, the outcome and the final attach are still demanded |
| Three restore tests expect a "delete after" in `erase --list` | Rightly changed (read) | Leaving it out was [a bug](bugs/erase-list-omits-delete-after.md). Whole lists are compared, so they now also show that a cancelled one stays away |
| A restore over an unreadable catalogue no longer keeps its erasures | Rightly changed (read) | `test_restoring_blind.py` has that case, and demands that they are called off, as the manual says |
| `test_redirector_limits.py` fakes `has_marker` | Kept | The method was renamed. The test fails if only one ping is sent |
| `test_set_aside.py` excuses `count_buffered` from running as a step | Kept (read) | It has its own loop, and takes nothing from a queue. Its failure would stop only those counts, and the moves from a tape that rest on them |
| `test_leaving_for_good.py` expects no brackets around a widened source; `test_space.py` passes a list of sizes | Kept (read) | Expressions are read from left to right, so the meaning is the same, and the copies are still checked. The sizes are the same |
| The scripts of four bugs in caches and recalls, the test of a deadly copy, and that of a full primary were replaced; the script of repeated Rucio uploads was narrowed | Kept | We ran all seven in their old form, and each passes |
| A pending upload that was never seen is a lost file only if its client said `written` | Narrower, and stated (read) | Kestrel cannot tell otherwise that it was written, and confirmed nothing. [api.md](../docs/api.md) says so |
| A rule no longer moves to a cache that is full of last copies | Rightly changed (read) | Those cannot be evicted. The case with spare copies runs beside it |
| The fault test counts deletions on a bare mount point, and repeats a lost drain after a restore | Kept (read) | Only a logged deletion that removed something counts, and writes there now count against "written once". The manual has the operator repeat lost changes, and any other than a drain is a breach |
| The fault test hands in more dumps if no dark file has gone by its end | Kept (read) | It gives P5 something to judge, and excuses nothing. It does not show that dark files go while faults last |
| `test_clock.py` dates its brief rule back | Kept (read) | That rule only shows that the expirer has looked. The rule that must stay is untouched, and the reboot is still an expected failure |
| `test_later_data_stays_apart.py` had two rules with no files keep both copies after their drains, as an expected failure. It then passed, by letting the drains look again once there were files | Narrower, but nothing was lost (read) | That no longer asks for the rules to be moved while empty. A new expected failure did, with the same rules and the same demand, after removing the stores too. It passes for every grouping since [the fix](bugs/drain-leaves-rule-of-empty-dataset.md), whose author read this. The old mark named the wrong bug, which got a test of its own |
| A match of an expired subscription gets its rule once that is extended, where it was expected to be lost | Rightly changed (read) | It still gets none while expired. Losing the match also lost the record of the rules that it had given |
| A match of 0.2 is set up by the migration itself in `test_nothing_missed.py` | As strict (read) | The assertions are the same |
| Three tests of drains beside rules with no files, in `test_later_data_stays_apart.py`, wait for a first file or use one rule | Narrower, and stated (read) | Such rules are now left to the operator where others share their data. A new test demands that refusal, and the copies are still counted |

Two tests had never been seen to fail, and both do without their fix. With cuts counted by task, that of
[restarts](bugs/restarts-rest-a-healthy-copy.md) fails. If any dataset that had a file forgives its attach, `test_a_repeat_at_tape_sends_the_rest_however_late` fails.

`make mutations` caught 126 of its 127 entries. The other, `founded-anew`, took out the folder's record of a founding, and a newer record at the server
covers its test. The folder's is still needed with someone else's server. Each record and the refusal now have an entry, and all three are caught.

## Races in the newest tests

A model that wrote none of them ran the tests with daemons three ways: with a pause before each statement, with slow transactions and a
process that stalls, and beside a load of 50 to 185 on 32 cores. Only the pauses made one fail. The others below were found by reading.

| Test | Race | Change |
|---|---|---|
| `test_pins.py`, files that a tape store cannot serve | It had about a second to read the first request's id. With a pause it read the trial's, and waited for ever | It waits for the trial's own request. It still fails if a stall at one tape store holds up the other |
| `test_slow_clock.py` | If no heartbeat had come before it, the process's clock kept a leap of ten minutes for later tests | That record is put back |
| `test_one_primary.py`, and the two restores that die in `test_restoring_further.py` | A replaced catalogue is named by the second. With that held still, four tests failed. A restore that begins in the second of the last one fails before its swap | They wait a second |
| `test_one_primary.py`, the worker that is killed | It closes its pipe just before it is dead. Not seen in 102 tries | It is given 5 s of its 20 |

The same model read these changes, and none is eased. `test_claims.py` reads its note while the store is silent, and still fails without its fix.
The overlapping stops of `test_deploy.py` must wait 6 s in place of 4, which covers the third node's head start. `test_fitness.py` gained a
condition and its refusal. Two tests of `test_stopping_in_turn.py` leave the head start out and demand the same counts, and two new ones cover it.
