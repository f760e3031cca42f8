# After an upgrade from 0.1, a subscription's sentence could allow other stores

**Found by** a comparison of the two parsers on about 20,000 generated sentences, by a model.

**How it showed.** 65 of them named other stores, as they have since 0.2. In those looked at, "or" joins unlike places beside another condition.
Version 0.1 held both alternatives of "one on tape at Geneva or disk" to "on tape". After the upgrade any disk would do.

**Cause.** A subscription keeps only its sentence, and "or" binds less tightly since 0.2. The migration rewords text, and cannot tell what a word names.

**Fix.** A migration notes `or_binds_first` beside each sentence of 0.1 that has an "or", and the parser then reads it as 0.1 did. A new sentence has no such note.
A new word for it, such as "either", was considered: it would have two readings in sentences that users type.

**Cost.** A field in a subscription's rule. A catalogue that has run under 0.2 keeps that release's reading.

**Test.** `test_an_or_of_the_first_release_still_binds_before_other_conditions` in `tests/catalogue/test_old_sentences.py`, which failed without the fix.
Of another 20,000 generated sentences that 0.1 takes, rich in "or" and "not", 163 named other stores without the note and none with it.
Those refused as having two readings fell from 13,134 to 5,081, nearly all for a "not".

**Since then** the mark has gone. Subscriptions [decide once](../decide-once.md), and `tests/catalogue/test_old_sentences.py` compares the upgrade with each release's own reading.
