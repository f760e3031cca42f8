# A saved upload stays listed at the store that lost it

**Fixed where the outage is seen. The rest is open.**

**Found by** an independent test, by a model.

**How it shows.** After a power cut, an upload that a guard copy saved stays listed at the store that lost it until its settling ends. Readers get 404 there.

**Cause.** Both copies are listed once the file is saved, and the first is looked at again only when it has settled. A rule's copy is listed unsettled too, and waited for the scrubber or an audit.

**Fix.** When a disk that does not sync comes back from being down, the verifier checks every replica that was listed there within a settling time of the outage (`verification/returns.py`). Idle stores are pinged about every 10 s.

**Cost.** One check for each such replica, after any outage.

**What is left.** A cut that no verifier sees as an outage: of one data server in a cluster, or of Kestrel's own machines too. And bytes that are spoilt behind a cached checksum, since nothing is read.

**Weighed, and not built.** Listing the first copy only when it has settled would make each upload's rule wait ten minutes. Polling each unsettled replica would multiply an upload's calls to its store.

**Test.** `tests/transfers/test_returning_stores.py`. For what is left, `test_an_upload_is_not_listed_at_the_store_that_lost_it_in_a_power_cut` in `tests/known/test_stores_and_copies.py` is expected to fail.
