# A rule stays stuck at a tape that is closed for writing

**Open.**

**Found by** an independent test, by a model.

**How it shows.** If a rule's chosen tape is set to `--no-write`, files that join its dataset stay stuck past `transfer.relocate_after`, although the rule allows another tape.

**Cause.** By reading: `leaving.hopeless` counts only stores that are sick, and a closed store is not.

**Test.** `tests/known/test_stores_and_copies.py`: `test_later_files_go_to_another_tape_once_the_chosen_one_has_long_been_closed` is expected to fail. It passes if the tape stays open.
