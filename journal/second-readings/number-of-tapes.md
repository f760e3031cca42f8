# The tests that changed with the number of tapes

A model that wrote none of [the mechanism](../number-of-tapes.md) read them. All are in `tests/catalogue`, but for the last row.

| Test | Verdict |
|---|---|
| `test_media_model.py` | Its old stories, seeds and checks are kept, and it has more. But its rules no longer had different splits, which rules without a number still have. That workload is back, and showed [a bug](../bugs/rule-without-number-gets-no-stopgap.md) |
| `test_unasked_moves.py`, the two with different splits | As strict. Only a rule without a number can have them |
| The same, the full tape | As strict. It expects a rule that is not OK, as was decided, and also checks the return to tape |
| The same, the new file | The copy is due as early as before. Only the deletion of its upload has one more round. Its end is stricter |
| The same, the lost copy | Its assertion is the same. Its stand-in for the mover no longer writes to the tape that is being left |
| The same, two expected failures | They pass, one with stricter assertions |
| `test_waiting_tapes.py` | The refusal and the copies are checked as before. Before the sweep, the message need not name the tape: slightly weaker, in its words alone |
| `test_copies_stay_apart.py` | Only its setup changed, so that the rule still goes to the tape |
| `test_undo_model.py`, `test_set_aside.py` | They only gain the new step |
| The three scripts of `tests/known/tapes` | Each has its story in the model, with the same check. None runs on real processes any more |
