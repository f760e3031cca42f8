# One account's uploads stayed pending behind all of another's

**Found by** runs that overloaded a cluster on one core, by a model. It is part of KH4 and KH5. [The runs](../overload.md#on-one-core) have the figures.

**How it showed.** One account wrote 10,000 files to a store in under a minute. Another's upload of two files there, with its rule, took up to 280 s.

**Cause.** The API began a check for every claimed upload at once. They all queued for the store in order of arrival, and each that had a path renewed it in the catalogue meanwhile.

**Fix.** An API process has 300 checks under way for one owner at one store. The rest wait before any shared queue, and are answered `pending` as before. The other account then took 33 s at most.

**Cost.** One account's uploads to one store are bounded by 300 for each check's duration, in each API process. That was not measured on a quick machine.

**Test.** `tests/transfers/test_slow_upload_copies.py`, `test_one_accounts_backlog_of_claims_is_not_ahead_of_anothers_claim`. Seen to fail without the fix.
