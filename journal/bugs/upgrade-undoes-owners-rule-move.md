# The upgrade overwrote the stores that a rule's owner had chosen after a drain

**Found by** an independent test of upgrades, by a model.

**How it showed.** Under 0.3 a drain reworded a rule from A to B. Its owner moved it to C, and then to B. After the upgrade it said A, and new datasets went there.

**Cause.** Migration 0501 read only the drains' events, and took a rule for untouched if it had the drain's words.

**Fix.** Migration 1502 gives such a rule its owner's last words, and has it placed again. It also mends catalogues that 0.4 has upgraded, and rules that an erasure has ended.

**Cost.** The upgrade reads the history of each drained rule's DID. If the events have been trimmed since 0.4 read them, nothing shows the mistake.

**Test.** `tests/catalogue/test_reworded_rules_upgrade.py`, `test_an_owners_later_choice_stands_though_it_has_the_drains_words`.
