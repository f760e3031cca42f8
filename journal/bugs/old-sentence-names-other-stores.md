# After an upgrade from 0.1, a subscription's sentence can allow other stores

**Open.** No fix has been tried.

**Found by** a comparison of the two parsers on about 20,000 generated sentences, by a model.

**How it showed.** 65 of them name other stores, as they have since 0.2. In those looked at, "or" joins unlike places beside another condition.
Version 0.1 held both alternatives of "one on tape at Geneva or disk" to "on tape". Now any disk will do. Rules that exist do not change.

**Cause.** A subscription keeps only its sentence, and "or" binds less tightly since 0.2. The migration rewords text, and cannot tell what a word names.

**Test.** `test_an_or_of_the_first_release_still_binds_before_other_conditions` in `tests/catalogue/test_old_sentences.py` is expected to fail.
