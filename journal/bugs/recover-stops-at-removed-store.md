# `kestrel recover` stopped if a replaced catalogue named a store that was gone

**Found by** an independent test of restores, by a model.

**How it showed.** After a restore, a store's removal and another restore, every run ended with "There is no store 'C'". No file got back into its dataset.

**Cause.** `_unlist_stale` looked the store up outside the handler of refusals.

**Fix.** Copies at such a store are set aside. Once all others are registered, only the files that have no other copy are reported.

**Cost.** None.

**Test.** `tests/launcher/test_recovering_as_it_was.py`.
