# Each rule stores its number of tapes

## The problem

A rule such as `tier=1` may allow disks and tapes. Its record had only its stores. So when it had to move, the placer guessed which of its copies had been on tape: from its moves, from
leftover bytes and from heirs. That took fifteen methods and bred about 27 bugs. Each fix added a guess, and five bugs stayed open, since a guess fails once its evidence has gone:
after [a death](bugs/medium-changes-outside-drains.md), [an undo](bugs/undo-sends-tape-copy-to-disk.md), [a second move](bugs/failing-heir-sends-disk-copy-to-tape.md),
[a short choice](bugs/short-rule-waits-for-needless-tape.md), or [in another cell](bugs/part-leaves-tape-before-home-hears.md).

## The choice

`Terms.tapes` is a column of `rules`, so parts, ended rules and backups carry it. It is kept out of `clauses`, whose text finds duplicates, and out of a request's digest.

| Step | Where | What happens |
|---|---|---|
| It is set | `planner._setting_tapes` | By the first plan. One dataset or file is placed freely. For several, the number is the fewest that works, unless its tapes have some of the data |
| It changes | `media.carried_over` | Only with the clauses. It falls by the copies that are given up and cannot have been on disk, by the tapes that only an ended clause allows, or to what new words can name. It rises if no disk can take a copy |
| It binds | `Placer.place` | Just that many tapes, with heirs if need be. Failing that, more, and never fewer. No disk takes a tape's seat in a record |
| A tape is missing | `decisions/placing/stopgaps.py` | Each file that lacks a copy gets one on disk, and an unplaced lock. Once that copy is made its lock is a leaving one, so it goes by itself when the tape's is there |
| A disk was missing | `extra_tapes` | The rule is OK, and is placed again at doubling intervals from a minute to six hours. It returns only to a disk that is well, has room, and has none of the data |

## Options

| Option | Outcome |
|---|---|
| A number for each dataset, and in each file's locks | A rough prototype failed 14 old cases where one number failed 16. Not worth a change to packed locks |
| No fallback from disk to tape | Tried in 0.5: [a drain in the fault test never ended](bugs/disk-drain-waits-beside-its-rules-tape.md) |
| A stopgap in the dataset's record | Not built. One new file would send a whole waiting dataset from tape to disk. In the locks it costs only the files that lack a copy |
| An extra tape as a shortfall, so that the retries of stuck rules bring it back | Not built. A stuck rule keeps its old copies, so the drain would not end |
| The first draw sets the number for a container | Not built. `*` over ten disks and a tape would send all of one container in eleven to tape |
| The migration gives each old rule the most tapes of any choice | Not built. It would scan all rules, cannot see files that go alone, and would move a mostly-disk rule to tape at the upgrade |

**A wrong guess** was that `_seats` could go with the rest. It reads a clause's words and not its history, and it alone gives a subscription's new rule for `2 of B|T` one heir of each medium.

## Rules without a number

An import moves no byte. So a new rule that finds some datasets on tape and others on disk gets no number, and is like one of an earlier release.
A first version took the medium that had most of the data, which would have recalled and deleted the other tape copies.

The migration adds an empty column. `tape_counts.carry_over` fills it when a rule is next placed, before its record changes, if all its choices are whole and agree.
Until then each dataset or file keeps as many tapes as its own record or locks have, so a rule that never moves needs nothing.

A rule stays without a number while it is stuck, has different splits, or places over 100,000 files or 500 collections file by file. If it gives up copies or is grouped anew, the most tapes of any choice count for all.
So they do after an undo, if one of its tapes has drained or changed.

## What it costs

- All datasets of a rule have the same split. Weights no longer share a rule out between disks and tapes.
- With its only tape full or dead, a rule is not OK although a disk matches.
- A stopgap is an old copy of a stuck rule. So a drain of its disk waits for the tape, and if it is lost, another is made only at the rule's next try, within six hours.
- A copy that went to tape for lack of a disk is recalled once there is one, up to six hours later.
- A dataset that outgrows its quota on tape waits for quota, and gets no stopgap.
- A rule without a number loses no live tape copy, but [may not return to its medium](bugs/rule-without-number-changes-medium.md), and [may wait for a tape too many](bugs/rule-without-number-waits-for-needless-tape.md). If its owner was moving its single files off tape during the upgrade, some may wait for a tape until it is moved again.
- Data that joins a rule gets its number. So a dataset that lies on tape, with no rule of its own, is recalled and loses that copy if it joins a rule with none.
- If an empty store is changed from tape to disk, a rule that had chosen it waits for a tape until it is moved.

## Tests

`tests/catalogue/test_media_model.py` plays drains, deaths, changed stores, undos and a stopped evaluator on one cell and on three. `test_number_of_tapes.py` has the rules for the number, and old rules.
