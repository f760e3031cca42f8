# A write-off let an erasure take bytes that others had kept

**Found by** an independent test by a model, crossing write-offs with erasure.

**How it showed.** A file's erasure waited for a locked rule or a monotonic dataset. Its copy was wrongly declared lost, and an administrator wrote it off. A window later the file was erased, and its good bytes could be deleted. A written-off file that had joined a scratch dataset went with that, too.

**Cause.** The write-off takes away the rules and datasets for which orders wait.

**Fix.** A write-off has a place in the sequence of orders and rights. While it lasts, older orders wait, and no dataset takes the file. Judging by the former datasets instead would have missed the rules on the file itself, and left a monotonic dataset's remains for ever.

**Test.** `test_a_write_off_lets_no_earlier_order_erase_the_file` and the next in `tests/audit/test_write_offs.py`.
