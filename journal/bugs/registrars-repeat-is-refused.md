# A registrar could not repeat its registration by name

**Found by** a model that tested 0.6.

**How it showed.** It got `AccessDenied`, so a failed attachment could not be finished.

**Cause.** The way for files that the store has asked for the scope's owner.

**Fix.** The file's owner may confirm it too. Anybody may attach a listed file with its true sums, which changes nothing about the file.

**Cost.** None but for a caller who does not own the scope: two more look-ups.

**Test.** `tests/rucio/test_registering_alike.py`.
