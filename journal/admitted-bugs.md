# What became of the bugs that version 0.2 admitted or suspected?

**Status: each has an outcome below.** docs/known-issues.md has those that are open. "Limit" means that Kestrel cannot change it, or that it
is what the design chose, and that the manual says so. Those that are marked "not run" were judged from the code alone.
The eased tests, KT1 to KT21, are in [eased-tests.md](eased-tests.md).

| | It was | Outcome |
|---|---|---|
| KL1 | A witness that has rotted | [Fixed](bugs/known-KL1-rotten-large-witnesses.md), on tape by a recall for each deletion |
| KL2 | A witness dies before the DELETE lands | No fix exists: a look at one store and a deletion at another cannot be one step |
| KL3 | A power cut after the checksum | [Fixed](bugs/kl3-power-loss-after-checksum.md) |
| KL4 | A data server away for over a day | [Fixed for uploads](bugs/known-KL4-pending-upload-in-downtime.md). Nobody can tell "away" from "gone", and the rest leaves only dark files |
| KL5 | A write-off at a silent store | [Fixed](bugs/KL5-write-off-at-silent-store.md), unless an administrator declares it dead |
| KL6 | A disk that steps back a little | [Fixed for PostgreSQL](bugs/kl6-short-step-back.md) and for etcd's disk. Open for a whole machine that is put back |
| KL7 | Two lost disks cost the last seconds | Limit of a backup that commits do not wait for |
| KL8 | A restore drops changes unlisted | [Fixed](bugs/KL8-restore-without-replaced-catalogue.md) |
| KL9 | A backup folder that fails for long | [Open](bugs/KL9-long-failure-leaves-gap.md) |
| KL10 | A window overwrites a lifetime | [Fixed](bugs/known-KL10-window-overwrites-lifetime.md) |
| KL11 | A primary's clock jumps | [Partly fixed](bugs/KL11-fast-clock-ends-lifetimes.md) |
| KW1, KS1 | An uploader hides or replaces a file at a cluster | Fixed: [one](bugs/kw1-repeated-put-hides-file.md), [two](bugs/ks1-redirector-refuses-scout.md) |
| KW2 | A late write of Rucio's client | No fix exists: its requests carry no id and no time |
| KW3 | Rucio's commands exit with 0 when they fail | Limit of that client |
| KW4 | A resent attach fails an upload | [Fixed](bugs/KW4-resent-attach-fails-upload.md) |
| KW5 | A lost replica is listed until noticed | Limit: stores report no losses |
| KW6 | Sentences are misread | Four more were found and fixed. Then none of 110 new ones, by a model that had not seen the grammar, was misread |
| KW7 | Event ids repeat after two restores | Fixed: ids go on from the replaced catalogue's. Where that cannot be read, nothing knows them, and the clock's microseconds stay the bound |
| KW8 | A removed rule is remade | See [its page](bugs/KW8-waiting-match-remakes-rule.md) |
| KW9 | Twin stores without markers | [Partly fixed](bugs/KW9-unmarked-twins.md) |
| KW10 | Like rules differ | [Fixed](bugs/KW10-same-rules-differ.md) |
| KW11 | The status knows no certificate or disk | A missing feature, which the manual states. Not built |
| KW12 | Three drivers have met only stand-ins | Still so, and the README says it |
| KH1 | An empty `pg_control` | [Fixed](bugs/one-bad-disk-stops-up.md) |
| KH2 | Two fixes that were never confirmed | They held in later runs on one machine. Not run on separate machines |
| KH3 | Calls that are never answered | The fault test now judges them. See [its runs](fault-testing/runs.md#wider-faults) |
| KH4, KH5 | Calls fail, or work does not end, under overload | Shown [on one core](overload.md#on-one-core). Fixed: [calls with no answer](bugs/KH5-flood-waits-for-minutes.md), and [uploads behind a flood](bugs/KH5-uploads-wait-behind-flood.md). [Open for new connections](bugs/KH5-new-connections-wait-behind-flood.md). Past the limit, calls get 503 by design. All accepted work then ended. Not run: the mix at K = 130 or more, floods by more than ten accounts, and rules that expire unmet |
| KH6 | Calls wait long after an overload | Shown in those runs, for 60 s. With the fixes, the last of a flood of calls was answered 4 to 10 s after its end, and `kestrel check` took 3 s at most. Not run on separate machines |
| KH7 | A crawling disk; a standing queue after a failover | [One cause is fixed](bugs/short-stall-starves-uploads.md), and [such a queue](bugs/KH5-flood-waits-for-minutes.md) now refuses after 3 s. Neither was run again under a crawling disk or a failover, so the goal of 10 s still counts as missed |
| KH8 | Sick parts that nothing takes out | A store that moves no bytes: a source was left, and [a destination now is](bugs/KH8-stalled-destination-not-left.md). [Open for one that trickles](bugs/KH8-trickling-store-not-left.md). Refuted for a mover whose requests to stores are 0.8, 2.5, 5 or 20 s late: 400 copies were made within 40 s. Not run: a disk at 150 operations a second, and a hung system disk |
| KH9 | Few answers after a long pause of the API | Shown again, and [open](bugs/KH9-impatient-clients-after-long-pause.md) |
| KH10 | A lock wait is called too much work | [Fixed](bugs/KH10-lock-wait-called-too-large.md) |
| KH11, KH12 | Stalls beside a flood, and of look-ups | Matters of speed. Not worked on |
| KH13 | Work that kills the evaluator | [Fixed](bugs/work-set-aside.md) |
| KH14, KH16, KH18 | Retries of stuck rules; a clock put back; very large calls | See their pages: [one](bugs/KH14-stuck-rules-planned-again.md), [two](bugs/KH16-clock-put-back-delays-lifetimes.md), [three](bugs/KH18-listing-huge-container.md) |
| KH15 | A queued copy outlives its token | Refuted: it is put off ten minutes before that. So is one whose source hangs (`test_a_copy_whose_source_hangs_does_not_outwait_its_token`) |
| KH17 | Writes stop while two nodes are away | Limit: the alternative is to lose acknowledged writes |
| KS2 | EOS's upload token can modify | [Fixed](bugs/KS2-eos-upload-token-can-modify.md) |
| KS3, KS4 | Signed URLs and cached keys outlive a revocation | Limit: stores check tokens by themselves |
| KS5 | Unpaid bytes at signed paths | [Bounded in time](bugs/KS5-unpaid-bytes-at-signed-paths.md), and not in size |
| KS6, KS10 | A restore revives access; forwarded addresses | Fixed: [one](bugs/KS6-restore-revives-access.md), [two](bugs/KS10-forwarded-address-from-loopback.md) |
| KS7, KS8, KS9 | No TLS at some stores; Adler-32; scopes at XRootD | Limits of those stores and of Rucio's client |
| KP1 | Twice the quota | [Fixed](bugs/kp1-twice-the-quota.md) |
| KP2, KP3 | Rooms that add up; a rule that fits is refused | Partly fixed: [one](bugs/kp2-rooms-add-up.md), [two](bugs/kp3-fitting-rule-refused.md) |
| KP4 | A deletion decided just before a rule | No fix exists: a DELETE that was sent cannot be called back |
| KP5 | A late copy | [Fixed](bugs/KP5-late-copy-of-a-dead-mover.md) |
| KP6, KP8 | Capacity; a bare data server | Partly fixed: [one](bugs/KP6-store-holds-more-than-capacity.md), [two](bugs/KP8-bare-data-server.md) |
| KP7 | `rucio upload` is refused at some stores | Limit of that client |
| KP9 | A failed first upload leaves its rule replicating | Only until the upload's window ends, which a test now shows |
| KP10 | Some plain sentences are refused | By design: the refusal says what to write |
| KP11, KP12 | 900 million files are unproved; more bugs are expected | Both still so |
