# A saved upload stays listed at the store that lost it

**Open.**

**Found by** an independent test, by a model.

**How it shows.** After a power cut, an upload that a guard copy saved stays listed at the store that lost it until its settling ends. Readers get 404 there.

**Cause.** Both copies are listed once the file is saved, and the first is looked at again only when it has settled.

**Test.** `tests/known/test_stores_and_copies.py`: `test_an_upload_is_not_listed_at_the_store_that_lost_it_in_a_power_cut` is expected to fail. It sets `upload.trust_two_sites`.
