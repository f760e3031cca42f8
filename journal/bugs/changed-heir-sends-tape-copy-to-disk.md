# Naming another heir sent a tape's copy to disk

**Found by** an independent test of the last fixes to tapes, by a model.

**How it showed.** A rule kept two copies on `A|B|T`. The tape T was drained to the tape U, which was down, and the drain was repeated with the tape V. The copy went to the disk B and was deleted from T.

**Cause.** The medium was bound by guessing which store each vacancy had come from, and [each round of fixes](medium-changes-outside-drains.md) added a guess. U was on the rule's record, but was neither draining nor an heir any more, so no vacancy was a tape's.

**Fix.** `Placer._with_tapes_kept` counts instead. While a dataset or file leaves a tape unasked, it needs as many tapes as its last choice had, but no more than still hold some of it or stay.
Every choice, and what is salvaged from a refused one, is held to that number. The guesses only say what is preferred, and which heirs may be used.
- A file that is placed alone tells the placer which of its locks are only leaving.
- A tape that is an heir no more counts as one that has stopped matching, so files that had reached it stay on tape too.

**Left.** The count misses the tape after [a drain and an undo](undo-sends-tape-copy-to-disk.md), and [in a part that is ahead of its home](part-leaves-tape-before-home-hears.md). [A stored number](../number-of-tapes.md) has since replaced it.

**Cost.** A record with too few stores does not say what the missing ones were. They then count as tapes, which [can leave a rule stuck](short-rule-waits-for-needless-tape.md).
While a rule waits for a tape, its draining disks' copies are made elsewhere, and the old ones are kept too.

**Tried and failed.** Always asking for no more tapes than the rule names. A drained tape whose attributes change is named no more, and its heir's copy went to disk.

**Test.** `tests/catalogue/test_media_model.py` plays histories of drains, outages, deaths, changes and quotas beneath 18 rules. Its second story is this bug.
