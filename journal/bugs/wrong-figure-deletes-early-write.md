# One `add_replicas` with a wrong figure deleted what `--no-register` wrote

**Fixed.**

**Found by:** an independent test of stores, links and the stock client, by a model

**How it showed:** `rucio upload --no-register` succeeded. A registration with a wrong size, adler32 or MD5 was refused, and the bytes were gone within seconds. The corrected call got ReplicaNotFound.

**Cause:** The registration made the path an upload. That failed its check, and was deleted like any other. A look before the registration helped only where the store showed the bytes at once.

**Fix:** [A write is only the source of an upload](../writes-are-sources.md), so only Kestrel's copy fails.

**Cost:** One copy within the store for each such file.

**Test:** `test_it_can_be_registered_after_a_call_with_a_wrong_figure`, and `test_a_wrong_figure_that_was_pending_leaves_the_write_and_frees_its_name` for a store that was down.
