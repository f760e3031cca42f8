# Second reading: the testers' own fixes, those from the run with 9 billion files, and the judge of witnesses

A model that wrote none of them read each diff for what could lose data or answer wrongly. It found neither.

| Change | Verdict |
|---|---|
| [Naming a standby](../bugs/crowd-keeps-new-primary-from-naming.md) | The proof holds. Each new load time needs a signal that came after the last reading, so the second round began after the file was written. A session that is replaced fails the try |
| [Closing a directory cell](../bugs/directory-closed-while-read.md) | Safe. A cell that has gone back and stays open is not vouched for, so it makes and denies no name |
| The look before a borrowing | It only sends the work round again with all cells counted, and once for each account. Whatever is accepted is still judged under the locks |
| The status's sums of limits | They count held bytes, as before. A cell that does not answer fails the reading, and gives no low sum |
| [A connection that opens at a take-over](../bugs/opening-connection-outlives-take-over.md) | Right: nothing is awaited between the last look and its use |
| Campaigns in an outage, and orders that an exception moves | A cell is closed to new orders before its pages are read. Each call fails in the end if a cell was missed, and a rejection needs all cells |
| A carousel's recall at dCache; witnesses pulled only for listed copies; the ids of ended rules | Each only takes a shortcut away |
| Drafts of reads | Only those an hour old go, and a draft's read has not been answered |

## On real processes

- Seven cells, two of them the directory. Of 20 uploads, eight at a time, the 12 that fit were accepted, and of 12 rules the 8 that fit. The status and `kestrel quota list` agreed to the byte. A limit that was lowered and raised bound at once. After a restart every name was there, a new one could be made, and `kestrel check` was clean.
- Three nodes under four writers, with the primary and the named standby killed twice each. Writes were back within 2.2 s, and all 2,425 that were acknowledged were there. No crowd of callers was tried.

## The judge of witnesses

It excuses a loss only by a witness that the story damaged after a good reading, which is [what is assumed](../../docs/promises.md#what-is-assumed). It is laxer than the promise here:

| It accepts | Now |
|---|---|
| A carousel's recall of a tape that has been reported since | **Tightened.** It needs a reading after the report |
| That recall for any copy at the carousels' disk, even a guard copy | Left. `test_the_recall_counts_only_if_nothing_has_come_between` has those terms |
| A reading from just before the copy became spare, since it knows only when it last saw the lock | Left. [That bug](../bugs/older-task-dates-a-deletion.md) has its own test |
| A small witness's reading of up to 195 s before, if that witness is still good | Left. Rot would show it |
| No reading of a witness on disk, for a write that was never listed | Left. `deletion.witness_freshness` is longer than a story |

## Unregistered writes

Other cells hear of them within 10 s, where the old expected failure asked for at once. No promise is broken by that. Even one cell learns a write's size only at its next look, which [the promises assume](../../docs/promises.md#what-is-assumed), and 0.5 never told other cells.
What is promised is that no registration passes a limit. Such bytes never counted against a capacity, in any cell. The manual now says that, and that the delay needs cell 0.

The test called the exchange itself, so it would have passed if no steward ran it. It now takes the step and its period from the stewards. A new one writes the whole quota in each of three cells before any has heard, and only one can be registered.
