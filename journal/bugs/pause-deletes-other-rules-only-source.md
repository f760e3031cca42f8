# A pause deleted the only source of another account's rule

**Found by** an independent test of the fixes to transfers, by a model.

**How it showed.** One rule passed through a stop that another named as its `--source`. When the first was paused, the copies there went, and the second was stuck.

**Cause.** [Freeing a paused rule's stops](paused-rule-keeps-its-stops.md) bred it. Such a copy becomes a leftover, of which the reaper does not ask whether it is a source.

**Fix.** A stop is not given up while it is the only source that another unmet, running rule allows.

**Cost.** It stays locked, with no payer, for that long.

**Test.** `tests/transfers/test_full_stops.py`, `test_a_stop_stays_while_it_is_the_only_source_of_another_rule`.
