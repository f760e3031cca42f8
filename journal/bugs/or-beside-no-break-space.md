# An "or" of 0.1 beside a no-break space lost its meaning

**Found by** an independent test of the fixes to subscriptions, by a model.

**How it showed.** "one on tape at Geneva or disk", with a no-break space before "or", allowed any disk after the upgrade.

**Cause.** The migration looked for `\s` on both sides, which in the catalogue does not match that space. The parser splits on it.

**Fix.** It looks for the whole word. An "or" within a name, as in `this-or-that`, is then marked too, and is read as before.

**Cost.** None. The earlier migrations that reword sentences also use `\s`, and were not tried with such spaces.

**Test.** A case of `test_an_or_of_the_first_release_still_binds_before_other_conditions` in `tests/catalogue/test_old_sentences.py`, which failed without the fix.
