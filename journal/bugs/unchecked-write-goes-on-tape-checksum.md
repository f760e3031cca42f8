# A whole write that was never checked went on a tape's checksum

**Found by** a reading of the reaper, by a model.

**How it showed.** A copy was written whole and given up before its check. The tape's copy had rotted. The only good bytes were deleted.

**Cause.** "Never passed its check" was taken for "not good".

**Fix.** Before a tape bears witness, the reaper asks the store about such a write. Unless it is missing or wrong, the tape's copy is recalled and read.

**Cost.** Up to two requests, and a recall for each whole leftover of a file that is only on tape.

**Not changed.** A reading that was made for another deletion counts, if it is under three minutes old and ended after this one was queued. It is of the same bytes, and each spare copy would otherwise cost its own recall.

**Test.** `tests/transfers/test_witnesses.py`, `test_an_unchecked_write_goes_on_a_tapes_checksum_only_if_it_is_wrong`.
