# A carousel's copy stayed in place of the one on tape

**Found by** a model that tested the carousels.

**How it showed.** The dataset's rule on tape ended during its turn. The copies on tape went as spare, and the carousel's stayed as the last.

**Cause.** A carousel looked for a rule elsewhere only as a dataset began. From then on its own was an ordinary rule, beside which any unlocked copy is spare.

**Fix.** The last word on a deletion keeps a copy on tape while only carousels' rules are met. That alone would leave a race once both copies are unlocked. So a copy that a carousel releases beside an unlocked one on tape is marked as having given way, and the one on tape cannot be replaced.
A flag on each lock was the other choice. It would have changed how locks are stored, beside a running 0.6.

**Cost.** One statement for each batch that deletes on tape, or releases locks beside an unlocked copy on tape. The kept copy's witness is checked again each minute of the turn.

**Test.** `test_a_carousels_copy_does_not_stay_in_place_of_the_one_on_tape`, in `tests/transfers/test_carousels.py`
