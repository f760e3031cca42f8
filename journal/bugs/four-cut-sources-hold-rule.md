# A rule stayed stuck when four stores that had its files were cut off from it

**Found by** an independent test of links, by a model.

**How it showed.** A dataset was at four stores, and a fifth could reach none of them. Two others could have passed it on, but the rule was stuck for the two minutes watched.

**Cause.** So that a broken destination draws no file to every store, the search for a way round ended after four failing sources. It counted those that had the file all along.

**Fix.** Only stops count: holders at which the file has no lock. The scheduler knows no locks, and goes on trying such links as before. So the next stop is also queued when a failed copy is tried again.

**Test.** `tests/transfers/test_links.py`, `test_files_go_round_however_many_of_their_stores_are_cut_off`.
