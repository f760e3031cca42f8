# A copy that gave way at a stop was the last that its rule could copy from

**Found by** a model's reading, in an independent test of drains and stops.

**How it showed.** A rule with `--source 'A|B'` was paused while its file lay at the stop B. The copy at A had rotted, or was deleted as spare since B had one too. B's was deleted on the word of a copy at D, and the rule was left with no source. The file itself was safe.

**Cause.** A copy that [gives way](stop-copy-unlisted-before-its-witness.md) is not kept as a source, and any witness would do.

**Fix.** Its witness must lie at a store that every unmet rule which may copy from the stop may copy from too. The commit requires that witness to be still listed, and from then on it is kept as the source.

**Cost.** One read for each such deletion. If two rules have no other source in common, [the copy stays](stop-of-two-sources-never-gives-way.md) until one of them is met.

**Test.** `tests/transfers/test_full_stops.py`, `test_a_copy_that_gives_way_goes_only_on_a_witness_that_its_rule_may_copy_from`. Both cases failed without the fix.
