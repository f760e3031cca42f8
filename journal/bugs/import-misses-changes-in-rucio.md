# A repeated import missed what Rucio had opened, filled in or lifted

**Found by** an independent test of the clients, by a model.

**How it showed.** The repeat exited with 0, while a dataset stayed closed, a rule kept its source, and a file lacked its GUID.

**Cause.** Each was compared one way only. So were a subscription's lifetime and a rule's purge, comment and copies. A rule's weight and a file's MD5 were not compared.

**Fix.** A dataset that an import closed is opened again, a missing GUID is filled in, and a subscription's lifetime is taken away. A dataset that was closed here, and a source that only Kestrel has, are problems. The other differences are counted.

**Cost.** One noted value for each closed collection, and one more call for each 50 collections. A dataset that 0.4's import closed has no note, so it is reported and not opened.

**Test.** `tests/audit/test_import_whole.py`: `test_what_rucio_opens_fills_in_or_lifts_is_followed_or_reported`.

**Tried or weighed.** Lifting the source unasked: no note says who set it, and it may keep copies off a tape. Filling in an MD5: nothing would have checked it against the bytes.
