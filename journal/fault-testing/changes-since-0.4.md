# Are the tests that changed since 0.4 as strict?

A model that wrote none of them read the changes to 0.4's tests and benchmarks, from 198365fd to b5296109, and the adapted copies of the finds' scripts.
It saw each mended test pass. The other verdicts come from reading alone.

| Change | As strict? |
|---|---|
| `cli/test_slips.py` was overwritten by new tests | **No: mended.** Eight tests had gone, with 18 cases. They are back as `cli/test_first_tries.py` |
| `test_xrootd_upload_faults.py`: two jobs share one ticket | **No: mended.** Each asks for its own again, and they must get the same path |
| `test_quick_uploads.py`: the two other stores sync | **No: mended.** The power cuts, the kills and the timings at stand-ins also run on the old stores again, with `upload.trust_two_sites` |
| The mutation `witness-read-since-queued` follows the code | **No: mended.** It took out half the check, and its test passed all the same. It now takes out all of it, and is caught |
| Other mutations follow the code | Yes for `witness-is-read-after-settling`, `listing-on-tape-is-no-reading`, `dark-twin`, `leftover-twin`, `rescued-copy-settles`, which were run and caught. **The rest were not run** |
| `faults/bucket.py`, `test_s3_main_job.py`: S3 has no settling time | Yes, that was its default. **They do not cover the new default** of ten minutes |
| `upload.trust_two_sites` is on in `test_saving.py`, `test_second_sites.py`, `test_xrootd_upload_faults.py`, the mix's `--settling` and five scripts of finds | Yes, it is 0.4's behaviour. **They no longer speak for the default** |
| `test_overlap.py`: separate sites, and two dark files are `held`, not `adopted` | Yes, the bytes must still stay. Those two no longer reach the reaper's check, which the next two tests do |
| The script of `k13-restored-cell-loses-metadata` passes if the loss is reported | **No.** The metadata is still lost, so only the original counts |
| The script of `minted-token-outlives-revocation`: its issuer gives `auth_time` | **Narrower.** An issuer that gives none is left to `api/test_ways_back_in.py` |
| The scripts of `k03-store-added-unmounted-loses-files` and `drain-silences-rule-complete` | Yes. The mount point is bare as before, and the feed is read past its first page |
| `test_sick_node.py` may cut the WAL inside a record | Stricter. It used to avoid that |
| Expected failures became assertions: a primary that fed no standby, an hour's silence after a claim, an upload with no room for its copy | Stricter. The last needs a guard store |
| `test_upload_copies.py`, `test_drained_neighbours.py`, `test_enrolment.py`, `test_dooming.py` expect other results | Rightly replaced. They demanded a reused path, merged copies, a second account, and a reading dated by its record |
| `test_parts_races.py`: nothing is set aside while a cell is away | Yes. The rule must still last, and now end without the minute's wait |
| `test_later_data_stays_apart.py` holds back the other rule; `test_copies_stay_apart.py` makes a store tape | Yes. Exactly one rule still waits, and the copies must end at the same two stores |
| The model of endings and `test_standing_orders.py` keep several orders on one thing | Yes. The model follows the fix, with the same seeds and comparisons |
| `test_last_release.py`, `test_old_uploads.py`, `test_unfinished_work.py` | Stricter: they add 0.4. Earlier releases must meet what they did |
| `test_failed_copies.py`, `test_loose_paths.py`, `test_background.py` leave out an upload's own loose path, the last also `timed_at` | Yes. Both are new |
| `test_clock.py`, `test_wall_clock.py`, `test_set_aside.py`, `test_last_release.py` list more exceptions | Yes, each is named. `db/timekeeping.py` may now read the time of day |
| `test_dark.py` gives its sighting and dumps fitting dates | Yes. With the old ones the file counts as freshly written, and the race would not be reached |
| `test_conformance.py`, `test_restoring_cells.py`, `test_browser_login.py`, `cli/test_files.py`, `test_typed_sentences.py` | Stricter, by an assertion or by more cases |
| `--yes`, `scope=none$`, a grant's folders, `lfns2pfns` with an operation or scheme, `.kestrel-mounted`, signatures and mocks | Yes. The set-up follows the interface. `outside/faults.py` changed only a docstring |

## From b5296109 to 2df4bb40

Another model, which wrote none of them, read these in the same way. Each script or expected failure that left `tests/known` has an ordinary test in its place.

| Change | As strict? |
|---|---|
| `test_s3_main_job.py`: the stock client sends 9 MB, and a second object may stay for three minutes | **No: mended.** Only a late registration of over 8 MiB may wait. The 2 MB cases are back, with no wait |
| The script of `k80-stuck-store-stalls-others-uploads`, and its test, set `upload.trust_two_sites` | **Narrower: mended.** The test also runs under the default, with guards that sync |
| `test_clients_paths.py`: the store of `k19-move-outlives-its-trial` states that it is XRootD | **Narrower.** A store of another kind that is set to `--seal move` still rests on its trial, and no test shows that |
| `test_backup_folder.py`: a cluster goes on with its series beside a successor's | **No, by design.** [Nothing tells that from a trial](../bugs/trial-during-stop-takes-over-real-backup.md). A restore asks which is meant |
| `test_upload_copies.py`: a store that is down keeps ten attempts, not one | **No, by design.** [One failed a sound upload](../bugs/second-job-fails-sound-upload-after-outage.md). The count is still exact |
| `faults/lost_cell.py` excuses the deletion's event of a doubtful copy that is never listed again | **A new excuse**, and right: a dark file has no such event. Otherwise the checker excuses less, and judges deletions after a restore |
| `test_saving.py`, `test_upload_copies.py`, `test_xrootd_upload_faults.py`: no start shares a path, so two jobs share a ticket again | Rightly replaced. The test and the mutation of a reopened path went with that mechanism. Where `HOLD` is 0, the jobs have died |
| `test_following.py`, `test_nothing_missed.py`, `test_backup_faults.py`, `test_access_after_upgrade.py` | Rightly replaced. They demanded an end by each cell's own clock, a rule from a filter that never matched, a refused restore, and a token of unknown minter |
| `test_lost.py`: the silent store hides its marker too | Yes. It must now raise, and the old set-up is the next test's |
| `test_renewed_markers.py`: other set-ups, and one test has moved | Yes. `test_claims_and_switches.py` has the old set-ups, with every switch |
| The expected failures of K30, K34, K39, K48, K51, K61, K71, the paused rule's stops, the closed tape and the rests | Yes. Two may take 60 s, not 10. K30's calls the search, not the verifier. K34 and K48 keep one for what is left |
| `test_stuck_processes.py`, `test_sick_node.py`, `test_links.py` await their set-up | Yes, with the same limits |
| `test_old_sentences.py` leaves out `as_of`; `test_parts.py` counts `past`; `test_read_backs.py` counts files, not requests | Yes. The first two are new, and each file is still recalled once |
| `test_taking_access_away.py`, `test_broken_standby.py`, `test_quick_uploads.py`, `test_last_release.py`, `test_ways_back_in.py`, the mix's warm-up | Stricter |
| Two benchmarks set `audit.grace` to 0 s | Yes. They never ended without it |
| The script of `upgrade-fails-on-spread-rule-drained-from-tape` awaits STUCK, not OK | Right, since the tape's only heir is a disk. It adds `kestrel check` |
| The mutation `links-in-all-parts` and its test follow the code | **No: mended.** The test passed under it, since the three links now gave way at another lock. It also demands the gate in each cell, and catches it again |
| Other mutations, mocks and signatures follow the code | Yes. `repeat-waits-for-a-live-job`, `deadlock-between-cells`, `no-witness-beside-former-marker` and `report-taken-once` were run and caught |
| `test_set_aside.py` lists two more loops without items | Yes. Both are new, and each is named |
| `test_keeping_containers.py` is gone | Rightly: its fix was undone, and the bug's script is back |

The tests added since 613d6dfd were read for races. One was mended, though it was not seen to fail: `test_starting_api.py` took a second's wait for its request's arrival.
Two suspicions were wrong. In `test_saving.py` the guard's replica is never the only one, since the bad one stays until it is replaced. And where `test_tape_witnesses.py` allows ten requests, six runs on a busy machine each made one.

## From 14ff9016 to b4b784c2

A third model, which wrote none of them, read these. It ran each test that it mended. The other verdicts come from reading alone.

| Change | As strict? |
|---|---|
| K48's expected failure became an ordinary test, with allowances lent beforehand, another step and 25 s for 15 | **No: mended.** The old set-up still fails, and is back as an expected failure. The new test has 15 s |
| `test_nothing_missed.py`: an upgraded match keeps its states | **No: mended.** It passed with `on_record` ignored. It now loses its states, and catches that |
| `test_loose_paths.py`, `test_unbooked_bytes.py`: early writes that nobody registers stay, even beyond the quota | **No, [by design](../bugs/no-register-upload-succeeds-and-is-deleted.md).** They have no payer until an audit. Neither test showed that the API deletes after a refusal. One in `test_daily_work.py` now does, and fails without that call |
| `test_absent_cell.py`: an upload gets 503 after a store has come under its limit | **No, by design.** It could pass the limit. The old demand is [an open bug](../bugs/grid-change-without-a-cell-stops-uploads.md) with a script |
| The expected failure of the unseen power cut became a test with 60 s | **No: mended.** It has its 10 s again, though the verifier looks more often than by default |
| `faults/answer_checks.py` excuses refusals for a cell that is kept down for over a minute | **A new excuse,** which only staged cases reach: drawn absences last 25 s. A lost cell no longer excuses calls that do not need it |
| The script of the rule on 70,000 spread datasets | **Narrower.** Its test has two datasets and lowered thresholds, so nothing repeats the real size |
| The other six scripts that went, and the expected failures of K34, K37, K40 and K42 | Each has a test of its case. That of `--no-register` calls the catalogue, not the stock client |
| `test_stranded_branches.py`: a later event may wait for the steward | Yes. The steward's step ran before too, and the order is now exact |
| `test_sealing.py`, `test_ways_back_in.py`, `test_taking_access_away.py`, `test_endings_against_model.py` | Rightly replaced. They demanded a move at EOS, a revocation that ends with a suspension, and a stranger's hold on a collection. Each new refusal is asserted |
| `test_across.py` cancels only the crossing's own wait; `test_cache_room.py` also moves the catalogue's clock, which now dates the note | Yes |
| `test_streaming.py`, `test_recovering_as_it_was.py`, `test_restoring_cells.py`, `test_heavy_calls.py`, `test_sick_stores.py`, `test_parts_races.py`, `test_clients_paths.py`, `test_administration.py` | As strict or stricter |
| `faults/history.py` excuses 10 s for each jump of a clock; `outside/checks.py` lets one copy pass a pause | Stricter. Two histories that were allowed are now breaches |
| `test_set_aside.py` lists two new loops; the fault runner and the helpers take new options | Yes |
| The two tests of two drained stores offer a second tape in place of a disk | Rightly replaced: a tape's copy stays on tape. Their weights are gone, and K53's expected failure is now an ordinary test, unchanged |
| `test_unasked_moves.py`: a drained disk's copy may go to its rule's own tape | **No, by design,** and only for lack of a disk. Both outcomes are exact |
| `test_single_failures.py`: the test that a refused upload leaves no rule is expected to fail | **No.** Its fix was undone, and [the bug is open](../bugs/refused-upload-leaves-its-rule.md) |

## From b4b784c2 to 19485e95

A fourth model, which wrote none of them, read these. It ran the tests that it mended, and the mutations that it names. The other verdicts come from reading alone.

| Change | As strict? |
|---|---|
| `test_wall_clock.py` lets `db/stalls.py` read the time of day | Yes. It is the one new entry, and is compared with `xact_start`, which is by that clock. The ban on `now()` is unchanged |
| `test_xrootd_main_job.py`: `xrdcp` trusts the cluster's CA | Yes. A signed URL now insists on TLS, and the certificate is still checked |
| `test_dark_evidence.py` and `test_audits.py` expect the error itself, not a group | Stricter. Both name its type, and the second also its cell |
| `test_against_one.py` does not count the old copies of a rule that once had a choice of stores | **Narrower, and right.** Luck decides whether such a rule has a copy to leave. Its state and its other locks are still compared, and so is all of every other rule |
| Seeds 202 and 335 of that file are expected to fail | Yes. They are added seeds, for [an open bug](../bugs/reworded-rule-leaves-its-heir.md) |
| `test_mending.py` passes an empty set to `seen` | Yes. It uses only that function's assertions. Its tests of copied metadata went with their fix, and K13's script is back |
| `test_across.py` ends the standby's absence however its test ends | Stricter: it fails where it hung. It could still fail by chance, as below |
| `test_unregistered.py`: one case is expected to fail, and a write that is refused for room stays for a day | **No.** Both fixes were undone, and `test_unbooked_bytes.py` lost the test of one. [The first](../bugs/no-register-cannot-be-registered-once-name-exists.md) is open again, and the second [deleted writes that fitted](../bugs/second-try-deletes-early-write-that-fits.md) |
| `test_etcd_member.py`: three tests replace that of a snapshot from a read-only time | Stricter. They run real processes. That snapshot must still show as old, and a sound disk must not |
| Two expected failures of `test_unasked_moves.py`, on tape copies in drains, became tests | Stricter: every grouping, exact stores, and a way out. A dead tape's copy keeps an expected failure |
| `exclusions-tell-clauses-apart` and `kept-until-met-again` name new tests, and that of `adopted-copy-is-unread` has another assertion | Yes. The mutations are unchanged, and all three were caught. The old tests stay |
| The scripts of `hand-set-quota-still-undone` and `sound-disks-shut-out-after-record-failed` went | Each has tests of its case |
| The expected failure of `test_unbooked_bytes.py` has room for 250 bytes, not 150 | Yes. One write and the copy that seals it need 200, and it still fails |
| `test_deployed_cells.py`, `test_own_options.py`, `under_way`, `Cluster.start` | As strict or stricter |
| `journal/record-check`, against the checker that first judged 0.4 | It has more checks, and excuses for the clocks and disasters that it adds. **Four excuses also apply to the old faults.** Three are right: a member that is erased with its monotonic collection, an erased upload that is abandoned, and an order that lapses in a suspension. **The fourth hides a breach:** copies that land after a cut may pass a store's capacity. That is [an open bug](../bugs/late-bytes-pass-capacity.md), with an expected failure |
| Its checker was changed again, after runs that it had failed | **Looser in over a dozen places,** though it gained checks too. [Its page](../record-check/COVERAGE.md) gives the reasons, which were read but not checked against the records. One passes [an open bug](../bugs/stamps-after-jump-have-old-date.md), and a command's upload to S3 may fail |
| `test_full_stops.py`: one case of rules with different sources is expected to fail | **No.** Its fix was undone, and [the bug is open](../bugs/stop-of-two-sources-never-gives-way.md) |
| Four mutations move to the migrations that now define their functions, and `rule-taken-in-parts` names a new test | Stricter. The four took nothing out before, which `test_table.py` now rules out. All five were caught |
| The fixture `either_way` has a third way | Stricter. The first two no longer depend on how long the work takes |

The tests added since 12bbbf39 were read for races. About 100 of their cases, chosen for their timing or random choices, also ran three times or more at a load of about 100 on 32 cores. None failed. Four tests were mended all the same:

| Test | How it could fail | Now |
|---|---|---|
| `test_a_reader_that_loses_a_deadlock_reads_again` | PostgreSQL looks for a deadlock once, a second into a wait. The writer had to be waiting by then | A third gate holds the reader back. The test counts its tries, and fails without the fix |
| `test_a_step_that_no_standby_has_confirmed_is_not_built_on` | It made a checkpoint inside a crossing, which may be idle for 3 s | The standby goes first, and is needed from the step on. `unreplicated-prepare` and `unreplicated-verdict` are still caught |
| `test_commits_wait_for_the_first_replacement_and_outlive_the_survivor` | Commits wait only once the checkpointer has read the setting. It was not seen to fail | It awaits a checkpoint. The time before is [an open bug](../bugs/k08-interim-commits-on-one-disk.md), with its own test |
| `test_a_group_gives_nobody_an_account_that_is_added_while_it_chooses_a_name` | It slept for a second in a transaction that may be idle for three. It was not seen to fail | It awaits its rival's wait for the lock, and fails with the weaker lock |

## From 7c0e54fc to 26d7be5b

A fifth model, which wrote none of them, read these. It ran the tests that it mended, and the mutations that it names. The other verdicts come from reading alone.

| Change | As strict? |
|---|---|
| The fault test spoils a replica at the end if no story did, reads the feeds once more, and has the machines of a lost site wait for each other | Yes. No check, limit, seed or fault changed, and nothing was taken away. **They do add to the workload and the timing:** up to five stories after the last fault, and a site that is lost when its last machine is ready. So the demanded case of P6 may now come from a calm cluster. A late event has a few seconds more to arrive |
| `test_two_rules_that_choose_at_the_same_moment_keep_apart`: the disk A is a tape | The old expectation was wrong: [a tape copy waits for a tape](../../docs/stores.md). **Its set-up is back,** and demands two tape copies. That case fails if `Apartness.refused` refuses nothing, which neither version noticed |
| Both versions of that test pass without the lock in `take_turn` | **A test was added.** The evaluator parts the rules afterwards, so `test_two_rules_that_have_yet_to_choose_take_turns` looks at their first choices. It fails without the lock, and is the mutation `leavers-take-turns` |
| `test_old_uploads.py`: the client of 0.3 waits until the stores are fit | **Narrower,** with the same limit. That client is no longer timed on a cluster that lacks its markers, where it sleeps for 10 s |
| `test_heavy_calls.py`: work that runs out of time sends `Prefer: wait` | **Narrower,** with the same answers demanded. No test sees an impatient call get that 422, since a starved catalogue rightly gives it a 503. A new probe shows that the locks are no outage |
| `test_stalled_sessions.py`: the slow fence takes 60 s; `test_apply.py` adds its store | Yes. The assertions are the same |
| `test_uploads_rule.py`: an old rule with no history is its owner's | Rightly replaced: the old expectation erased data on a doubt. **The true upload to a spread dataset is back,** with and without a file at its home |
| `test_mending.py`: a name that was made twice is renamed, in either cell | Yes. Both datasets must remain, with exact names, and the directory must lead to the one that kept its name |
| `test_mending.py`: the case `joined` is expected to fail | **No.** Its fix was undone, and [the bug is open](../bugs/lost-cell-0-drops-members-silently.md). The mark also hid whether a stranger gets in and whether the cells agree. **Those are demanded again** |
| `test_unregistered.py`: both cases of a name that exists are expected to fail | **No.** Its fix was undone, and [the bug is open](../bugs/no-register-cannot-be-registered-once-name-exists.md) |
| The script of `failed-early-write-forfeits-the-other` registers at a store that is down | Yes. A fix took its old trigger away, and its verdict is unchanged |
| Two scripts of drains and that of the hidden dataset went | Tests have their cases. What is left of the last keeps an expected failure |
| `journal/record-check` orders events by id, and kills programs that were restarting | The faults are stricter. The checker no longer minds an end that is dated before its adding while the ending call was under way, and a new check demands that call. A file's write-off no longer ends a reinstatement with a later id. Both are right, but were not checked against the records |
| `test_full_stops.py`, `test_migrating_parts.py`, `test_placing_parts.py`, `make_again`, `as_04_left_it` | Yes. Set-ups moved or gained an option, and cases were added |
| The two tests of `api.rate` demand twenty served calls once it is raised | Stricter |

The tests added since f4cd15c2 were read for races. Some 60 cases ran ten times on 32 busy cores, and the new ones with restores of a whole cluster three times. The last cases of `test_mending.py` and `test_uploads_rule.py` had 81 of their 110 runs. None failed.
One history of `test_media_model.py` drew on the placer's unseeded chance, so that is now seeded. Each of the 14 then placed its copies alike in two runs or more.

## Scripts of version 0.4's bugs whose set-up had to change

The same model read these six against their originals. No verdict or time limit has changed.

| Script | Change | Why | As strict? |
|---|---|---|---|
| `k03-store-added-unmounted-loses-files` | It removes `.kestrel-mounted`, and a site that is asked for it makes it on its disk | The tests' XRootD has that folder, and a bare mount point has none | Yes. Without the removal, which 0.4 does not need, it shows the bug there |
| `drain-silences-rule-complete` | It follows the feed's cursor | The event may lie beyond the first page | Yes. It shows the bug on 0.4 |
| `rucio-claim-confirms-other-bytes` | It sets `upload.trust_two_sites` | Both stores settle for ten minutes, and by default an upload now waits for that | Yes. With a second store that syncs, in place of the setting, it shows the bug on 0.4 and is clean at b4ff02cd |
| `refused-bytes-are-listed-under-first-md5` | Likewise | Likewise | Yes, by the same two runs |
| `saving-copy-deleted-on-unread-witness` | Likewise | Its power cut must come after the upload is confirmed, and before it has settled | Yes, that is 0.4's behaviour. At b4ff02cd the spoilt copy is found bad, and the tape's stays |
| `k80-stuck-store-stalls-others-uploads` | Likewise | Its stores all settle for ten minutes, and it waits for 90 s | **Narrower.** It no longer speaks for the default. Its test does, with guards that sync |

## Scripts of version 0.2's bugs whose set-up had to change
At 19888496, 177 of those 182 scripts were clean as they stand. One showed [a new bug](../bugs/written-off-file-rests-through-its-recall.md). These four were clean once changed:

| Script | Change | Why |
|---|---|---|
| `minted-token-outlives-revocation` | The issuer's tokens carry `auth_time` | After a revocation, a token must show a later sign-in |
| `odd-name-hides-twin-store` | The site makes `.kestrel-mounted` | Kestrel marks no folder that may be a bare mount point |
| `dead-store-with-open-writes` | The dead disk is drained to a third disk, not to a tape | A drain keeps the medium. Unchanged, the drain shows as blocked, with that cause |
| `cut-mover-leaves-dark-file` | Run with `KESTREL_CORES=1` | It expects one mover |

A second model read the three changed copies. Their verdicts are unchanged, and so is each trigger, with two remarks.
In `odd-name-hides-twin-store` the new folder satisfied the wait for Kestrel's marker. With that wait restored, the script was clean too.
`minted-token-outlives-revocation` no longer tries its race with a token that has no `auth_time`.
