# An upload's URL copied an object from another bucket

**Found by** an independent test from outside, by a model.

**How it showed.** At SeaweedFS 4.18, a PUT to a 1-byte upload's URL with the unsigned header `x-amz-copy-source` gave a private object's MD5, and stored its bytes unpaid.

**Cause.** Kestrel assumed that every server refuses unsigned `x-amz-` headers, as AWS does.

**Fix.** Before it lends a URL for writing, each process finds by trial a way of signing under which the URL works and the header does not (`storage/s3/lending.py`). At SeaweedFS that is to name the header as signed, though it is absent. With no such way, uploads are refused and copies carried. The way for servers that look for a signed header in the query has not been seen to pass at any.

**Cost.** About ten requests for each process, store and hour. URLs from before the upgrade stay as they were until they expire.

**Not taken.** Refusing every such server, when a signature can close the hole.

**Test.** `tests/drivers/test_s3.py`, `test_a_lent_url_takes_its_bytes_and_copies_no_other_object`.
