# A data server that answered 500 for its marker dropped out of the roll call

**Found by** a lead from an independent test of the clients and connectors, by a model.

**How it showed.** In the test, at a real XRootD cluster. A server that could not look its marker up answered 500, and the roll had it neither as showing the marker nor as lacking it.
The status names only those that lack it, and only they keep "not found" from being believed after `verify.patience`.

**Cause.** The roll call took every failure for a server that is away.

**Fix.** A server that answers with such an error counts as lacking the marker.

**Cost.** While a marked server answers so, no file of the store is found missing. That ends when it is mended or stopped, or with `kestrel audit accept`. One stray error holds that up for a minute.

**Test.** `test_a_server_that_answers_with_an_error_for_its_marker_lacks_it` in `tests/drivers/test_new_data_server.py`. It failed without the fix.

**Tried, or left.** One that is silent or busy, or answers 502 to 504, still counts as away. One that refuses the token [no longer does](failing-server-permits-write-off.md).
