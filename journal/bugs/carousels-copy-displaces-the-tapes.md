# A carousel's copy can stay in place of the one on tape

**Known issue (broken promise).** If a dataset's rule on tape ends during its turn in a [carousel](../../docs/carousels.md), the copies on tape go as spare. The carousel's stay as the last, and no longer count against its disk. Keep that rule until the carousel ends.

**Found by** a model that tested the carousels.

**Cause.** A carousel looks for a rule elsewhere only as a dataset begins. From then on its own is an ordinary rule, beside which any unlocked copy is spare. Without the carousel, the tape's copy would have stayed as the last.

**Not fixed.** Nothing is lost, and later datasets with no rule are skipped. To spare the tape's copy, the reaper would have to tell a carousel's lock from others.

**No bug:** the copies of a carousel's rule that was locked can still go on their first recall. That is within [the terms](../../docs/carousels.md#one-recall-for-each-file), and only once their owner has unlocked and removed the rule.

**Test.** `test_a_carousels_copy_does_not_stay_in_place_of_the_one_on_tape` is expected to fail.
