# What became of the 49 worst bugs of version 0.5?

Fixing guard by guard had stopped converging, so the list was fixed, and each group got one mechanism. **41 are closed, and 8 are limits with a proof.** None is among the [known issues](../README.md#known-issues).

| Mechanism | Closed | Narrowed to a limit | What it costs users |
|---|---|---|---|
| [What a client wrote is only a source](writes-are-sources.md) | [wrong-figure-deletes-early-write](bugs/wrong-figure-deletes-early-write.md), [wrong-md5-deletes-large-early-write](bugs/wrong-md5-deletes-large-early-write.md), [right-figure-of-eleventh-write-deletes](bugs/right-figure-of-eleventh-write-deletes.md), [no-register-under-known-name-is-deleted](bugs/no-register-under-known-name-is-deleted.md), [no-register-cannot-be-registered-once-name-exists](bugs/no-register-cannot-be-registered-once-name-exists.md), [failed-early-write-forfeits-the-other](bugs/failed-early-write-forfeits-the-other.md), [second-try-deletes-early-write-that-fits](bugs/second-try-deletes-early-write-that-fits.md), [unregistered-bytes-stay-unpaid](bugs/unregistered-bytes-stay-unpaid.md) |  | A copy for each `--register-after-upload`. Killed jobs' bytes wait for an audit |
| [Only an exclusive store is trusted](exclusive-stores.md) | [write-after-last-look-is-deleted](bugs/write-after-last-look-is-deleted.md), [link-from-another-site-loses-its-target](bugs/link-from-another-site-loses-its-target.md), [switched-off-twin-strands-its-files](bugs/switched-off-twin-strands-its-files.md) | [k30-deeply-nested-store-counts-twice](bugs/k30-deeply-nested-store-counts-twice.md), [token-and-bytes-without-tls](bugs/token-and-bytes-without-tls.md) | Unmarked stores keep bytes. A new store with no `site` waits for a search |
| [A rule stores its number of tapes](number-of-tapes.md) | [medium-changes-outside-drains](bugs/medium-changes-outside-drains.md), [undo-sends-tape-copy-to-disk](bugs/undo-sends-tape-copy-to-disk.md), [part-leaves-tape-before-home-hears](bugs/part-leaves-tape-before-home-hears.md), [failing-heir-sends-disk-copy-to-tape](bugs/failing-heir-sends-disk-copy-to-tape.md), [short-rule-waits-for-needless-tape](bugs/short-rule-waits-for-needless-tape.md) |  | One split for each rule, which is not OK without its tape |
| [Two disks](take-over.md), [etcd's log](etcd-log.md), [compared nodes](comparing-nodes.md) | [k08-interim-commits-on-one-disk](bugs/k08-interim-commits-on-one-disk.md), [k07-count-stands-while-member-runs](bugs/k07-count-stands-while-member-runs.md), [hole-from-0-4-stays-in-standby](bugs/hole-from-0-4-stays-in-standby.md) |  | 503 after a take-over, until a clone |
| [A directory is vouched for](vouching.md) | [put-back-directory-cell-denies-names](bugs/put-back-directory-cell-denies-names.md), [name-made-twice-hides-the-first](bugs/name-made-twice-hides-the-first.md), [upload-joins-hidden-dataset](bugs/upload-joins-hidden-dataset.md), [container-trusts-put-back-cell-0](bugs/container-trusts-put-back-cell-0.md) |  | New names and 404s wait for absent cells after a directory restarts |
| [Only an administrator gives access back](giving-access-back.md) | [take-over-revives-roots-old-password](bugs/take-over-revives-roots-old-password.md), [restore-revives-roots-first-password](bugs/restore-revives-roots-first-password.md), [password-changed-under-04-returns](bugs/password-changed-under-04-returns.md), [undated-login-returns-with-its-owner](bugs/undated-login-returns-with-its-owner.md), [owner-lifts-administrators-lock](bugs/owner-lifts-administrators-lock.md) |  | Each restore renews root's password. Only administrators unlock |
| [A doubt keeps the data](doubts-keep-data.md) | [old-owners-rule-passes-for-uploads](bugs/old-owners-rule-passes-for-uploads.md), [import-overlooks-lifetime-left-by-04](bugs/import-overlooks-lifetime-left-by-04.md), [import-takes-put-off-lifetime-for-a-change](bugs/import-takes-put-off-lifetime-for-a-change.md), [recover-fills-the-other-twin](bugs/recover-fills-the-other-twin.md) |  | "Delete after" on old uploads waits |
| [Kept bytes have a payer](paying-for-waits.md) | [paused-rule-keeps-all-copies-for-free](bugs/paused-rule-keeps-all-copies-for-free.md) |  | Owners pay for copies while a rule waits |
| [An answer is whole, or says so](whole-answers.md) | [k34-figures-of-cells-are-stale](bugs/k34-figures-of-cells-are-stale.md), [search-for-erasures-gives-up](bugs/search-for-erasures-gives-up.md), [stamps-after-jump-have-old-date](bugs/stamps-after-jump-have-old-date.md), [k37-accounts-miscount](bugs/k37-accounts-miscount.md), [saved-upload-listed-where-it-was-lost](bugs/saved-upload-listed-where-it-was-lost.md), [store-test-with-s3-peer-always-fails](bugs/store-test-with-s3-peer-always-fails.md), [quick-tape-with-slow-mount-fails-its-test](bugs/quick-tape-with-slow-mount-fails-its-test.md), [failing-source-blocks-the-way-round](bugs/failing-source-blocks-the-way-round.md) |  | Totals can get 503. One more check of each unsynced copy |
| [None can exist](../docs/promises.md#what-is-assumed) |  | [k09-cut-off-nodes-work-on](bugs/k09-cut-off-nodes-work-on.md), [k70-upload-url-does-more-than-write](bugs/k70-upload-url-does-more-than-write.md), [k12-recovered-file-loses-its-dataset](bugs/k12-recovered-file-loses-its-dataset.md), [k13-restored-cell-loses-metadata](bugs/k13-restored-cell-loses-metadata.md), [k72-restored-cell-escapes-erasure](bugs/k72-restored-cell-escapes-erasure.md), [restored-cell-passes-quota](bugs/restored-cell-passes-quota.md) |  |

Two closed ones leave something. Counting reads has [a limit of its own](bugs/k37-read-with-no-cell-and-no-disk.md). Some old and imported rules get no number of tapes, and so keep two milder bugs that lose nothing: [rule-without-number-changes-medium](bugs/rule-without-number-changes-medium.md), [rule-without-number-waits-for-needless-tape](bugs/rule-without-number-waits-for-needless-tape.md).
The mechanisms also bred [waiting-erasure-keeps-tape-for-free](bugs/waiting-erasure-keeps-tape-for-free.md), [cut-recovery-leaves-files-in-no-dataset](bugs/cut-recovery-leaves-files-in-no-dataset.md), [vouching-reads-whole-series](bugs/vouching-reads-whole-series.md), [unlisted-path-cannot-be-registered-again](bugs/unlisted-path-cannot-be-registered-again.md), or their tests found them. Those are open, and none loses data or answers wrongly.

## Later finds

| Find | Outcome |
|---|---|
| A site's own PostgreSQL | Closed: [own-backup-deletes-last-copy](bugs/own-backup-deletes-last-copy.md), [pg-dump-silences-webhooks](bugs/pg-dump-silences-webhooks.md) |
| Users' trials | Closed: [unset-flag-meets-no-condition](bugs/unset-flag-meets-no-condition.md), [healthy-drain-called-blocked](bugs/healthy-drain-called-blocked.md), [store-test-closes-ceph](bugs/store-test-closes-ceph.md) |
| Users' files | Closed: [md5sum-listing-is-one-file](bugs/md5sum-listing-is-one-file.md), [one-site-in-two-spellings](bugs/one-site-in-two-spellings.md), [manifest-cell-with-line-break](bugs/manifest-cell-with-line-break.md), [full-disk-under-json-gives-traceback](bugs/full-disk-under-json-gives-traceback.md) |
| The dashboard's wrong answers | Closed: [dry-run-silent-on-sick-source](bugs/dry-run-silent-on-sick-source.md), [spaced-expression-gets-harmful-advice](bugs/spaced-expression-gets-harmful-advice.md), [dataset-page-hides-older-rules](bugs/dataset-page-hides-older-rules.md), [explanation-counts-finished-copies](bugs/explanation-counts-finished-copies.md), [time-left-misled-by-bursts](bugs/time-left-misled-by-bursts.md), [silent-cell-0-not-named](bugs/silent-cell-0-not-named.md), [lost-answer-removes-the-button](bugs/lost-answer-removes-the-button.md), [passed-quota-called-near](bugs/passed-quota-called-near.md) |
| Warnings that hid unsafe defaults | Six went with the mechanisms, and the README's first rule no longer erases. Closed besides: [upload-to-trial-claims-the-stores](bugs/upload-to-trial-claims-the-stores.md), [repeated-rebalance-moves-again](bugs/repeated-rebalance-moves-again.md), [status-silent-on-no-backup](bugs/status-silent-on-no-backup.md), [guard-copies-go-anywhere-unasked](bugs/guard-copies-go-anywhere-unasked.md), [restores-safeguards-can-be-set](bugs/restores-safeguards-can-be-set.md). A `site` is [no longer needed for adoption](exclusive-stores.md#site-is-not-required-for-adoption) |
| A store with no marker | Closed: [store-without-marker-takes-upload](bugs/store-without-marker-takes-upload.md) |
| A run of the mix with copies that never ended | A run that misses now keeps its logs, and names the stores. It recurred, and [three causes were fixed](bugs/busy-links-fall-behind-at-the-start.md). No store was at fault. That the first run had those causes is inferred. [What is left at the machine's limit](bugs/cold-start-at-the-limit-falls-behind.md) is open |
