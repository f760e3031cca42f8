# Sending a sentence of 0.1 again, unchanged, remade removed rules

**Found by** an independent test of the fixes to subscriptions, by a model.

**How it showed.** After an upgrade from 0.1, a rule from "one copy at A or B" was removed. The subscription was updated with the same words and applied, and the rule came back.

**Cause.** [The mark](old-sentence-names-other-stores.md) `or_binds_first` was part of the digest by which a match knows its rules, and the words came again without it.

**Fix.** The digest leaves the mark out. Keeping the mark when the same words are sent was considered: it would not cover going to another sentence and back.

**Cost.** Where the two readings differ, typing the same words anew and applying them gives no second rule to a collection that already had the first.

**Test.** `test_sending_a_sentence_of_the_first_release_again_brings_no_removed_rule_back` in `tests/catalogue/test_nothing_missed.py`, which failed without the fix.

**Since then** the mark has gone. Subscriptions [decide once](../decide-once.md), and `tests/catalogue/test_old_sentences.py` compares the upgrade with each release's own reading.
