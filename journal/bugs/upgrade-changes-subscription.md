# The upgrade from 0.1 halved the copies that a subscription asked for

**Found by:** an independent test of earlier tests' leads, by a model

**How it showed:** "two copies on tape, one at Geneva, one at Chicago" gave four copies before, and two afterwards.

**Cause:** A subscription keeps its sentence, and the grammar had changed.

**Fix:** A migration rewords each sentence in an upgrade straight from 0.1 with "plus" and "anywhere", so it means what it
did. No code for the old grammar is kept.

**Cost:** A match that was half served at the upgrade may make its rule once more. A catalogue that has run under 0.2 keeps
that release's reading.

**Test:** `tests/catalogue/test_old_sentences.py`. It failed without the fix. The reproducing script now exits with 0.

**Tried and failed:** Rewording every subscription that was older than 0.2 changed what some had meant throughout that release.
