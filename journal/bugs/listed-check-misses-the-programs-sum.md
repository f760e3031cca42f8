# A store with the checksum program reads a file twice for one check

**Fixed,** before any release had it. It only wasted readings.

**Found by** the test of the scrubber's budget.

**Cause.** Such a store names its sum `UNIXcksum`. A check [in a list](../lists-at-stores.md) looked only for `adler32`, so it never passed, and the file was asked about again alone. Eight of those in a row also stopped the store's lists for 10 s.

**Fix.** Both ways read the sum with one function, `digests.summed_in`.

**Test.** `tests/drivers/test_lists.py` now has such a store among its dialects.
