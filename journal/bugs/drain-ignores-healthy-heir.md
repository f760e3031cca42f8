# A drain waited for a failing heir beside a healthy one

**Found by** an independent test of the fixes to tapes, by a model, and repeated by random histories.

**How it showed.** A rule for `A|T` was drained from the tape T to W, which was down. The drain was repeated with `W|X`. The rule stayed stuck at W, long after `transfer.relocate_after`.

**Cause.** A rule that names stores enough gets heirs only once a choice among its own is refused. W was a last resort, so nothing was refused. A file that is placed alone also counted W as a store that stays.

**Fix.** A choice that keeps a full or failing heir is made again among all heirs. A store that is avoided leaves a vacancy.

**Not changed.** A rule with just enough stores of its own waits for one of those that fails. Heirs stand in only where it has too few.

**Left.** A disk copy can go to a tape that its rule names instead of the healthy heir. That was [another bug](failing-heir-sends-disk-copy-to-tape.md).

**Cost.** A second search for such a choice.

**Test.** `tests/catalogue/test_media_model.py`, the fifth story.
