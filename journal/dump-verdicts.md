# From a stale dump to a verdict

**Status:** in use. What a dump lacks is now probed at once, and how far a store's answer is believed [depends on its kind](believing-stores.md).

## The problem

A dump is days old when it is judged. Rucio compares it with two snapshots of the catalogue, one before and one after,
and acts on the difference. That misses whatever happened between them, and a dump that was cut short looks like mass loss.

## The choice: a dump only says where to look

We export the catalogue once, without a snapshot, and ask the store about every difference. A replica can be missed only
if it was verified before the dump began, and paths are used once, so no earlier snapshot is needed. This one rule also
covers dumps that are truncated, misparsed or another store's: they cost probes and never a verdict. So the parser may guess.

The cost is that every replica deleted since the dump looks dark until it is probed. We considered filtering those by the
event log. That would tie the audit to how long history is kept, and a probe costs the store less than the deletion did.

## Things that turned out to matter

- **A cut-off last line can name a folder**, and WebDAV's DELETE of a folder is recursive. A repeated truncated dump would
  have shown it twice. Each dark path is described by the store first, and only files are deleted.
- **Registering must check before it writes.** Reusing the upload's steps (record, check, give up if wrong) would hand the
  path of a mistyped manifest line to the reaper. Nothing is recorded for a file that fails.
- **Checking first has its own race:** the reaper could delete a replica and drop its row between our check and our commit.
  So the catalogue is asked before the check too.
- **One row for each claimed path, never removed,** settles the race between a manifest and the clean-up. Both orders are
  forced in `tests/audit/test_dark.py`. An advisory lock would not do: the DELETE lands after its transaction has ended.
- **A dark copy of a registered file is not handled here at all.** It becomes a leftover replica of that file. The verifier
  already rescues leftovers of lost files, and the reaper already demands a witness, which also covers the case in which
  the listed copy is gone and nobody knows yet.
- **Identical dumps.** Refusing a second dump with the same bytes would keep a quiet store from ever being cleaned, since
  its list does not change. Accepting any would let an old list under a new date count twice. It counts unless it lacks
  more replicas than it did the first time, which shows that the store has moved on and the list has not.
- **The share of dark files is counted after the probes.** Counted from the dump, ordinary deletions at a busy store would
  pass for a disaster.

## Importing from Rucio

The import runs in the client and uses both public APIs, so Rucio's password never reaches Kestrel's servers, and every
step can be repeated. A live Rucio 41.5.1 corrected two guesses that a hand-written mock would have kept: `whoami`
answers with a redirect, and the limits of a suspended account cannot be read (500, "does not exist"). The test replays that
server's recorded answers for this reason.
