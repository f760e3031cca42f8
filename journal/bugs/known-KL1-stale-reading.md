# A deletion that was put off rested on an old reading

**Found by:** an independent test of deletion, by a model

**How it showed:** The witness rotted while the spare copy's store was closed to deletion, and the file was lost.

**Cause:** The witness was read before anything else was asked, and the reading counted for a day.

**Fix:** The catalogue is first asked whether only a witness is lacking. For any copy that was ever good, also a bad one or one
whose DELETE failed, a reading counts for three minutes. A day still does for a failed write, or each scratch copy would need
another. Rot after the reading cannot be ruled out: a look at one store and a DELETE at another are not one step.

**Cost:** One more transaction for each reading. A move of a large file now costs a reading after the new copy has settled. A
DELETE that keeps being refused is tried up to an hour apart, with a reading each time.

**Test:** `tests/audit/test_lone_witness.py`, `test_a_good_copy_does_not_go_on_a_reading_of_an_hour_ago`,
`test_no_reading_is_made_for_a_deletion_that_is_put_off`. Seen to fail without the fix. The reproducing script is clean.
