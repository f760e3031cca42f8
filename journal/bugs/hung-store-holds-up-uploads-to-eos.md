# A store that hung held up uploads to any EOS

**Fixed.**

**Found by:** the benchmark

**How it showed:** In the model of a real grid, uploads to a sound EOS got no answer for 10 s, just after another store had begun to hang.

**Cause:** The first upload into a folder there tries its access lists with a small file, and waited for that to be deleted. A deletion first hears from all stores whether another cluster has claimed them.

**Fix:** The small file is deleted in the background.

**Cost:** A process that ends just then leaves it as a dark file.

**Test:** `tests/transfers/test_troubled_sites.py`, `test_an_upload_to_eos_does_not_wait_for_a_deletion_that_another_store_holds_up`.
