# A rule's answer could wait for ever for a registrar that had just died

**Fixed.**

**Found by** `test_all_goes_on_without_the_registrar`, once, on two cells. The call that stated a rule got signs of life for five minutes, and no answer. No log was kept, so the cause below comes from reading the code.

**Cause.** A dead registrar stays in a front's line until the next beat, up to a quarter of a second. The read of the quota that is left went to it as an errand. Its open errands had been given up when its channel closed, so nothing ended the new one. The rule itself was committed.

**Fix.** An errand that meets a closed channel is given up where it would be sent, and the asker reads for itself. The check at one of the two places that choose a sibling is gone.

**Test.** `test_an_errand_comes_back_undone_if_the_sibling_has_died_since_the_last_beat` in `tests/unit/test_siblings.py`.
