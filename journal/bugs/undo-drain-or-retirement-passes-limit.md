# An undo, a drain or a retirement can take an account past its limit

**Right as it is.** A model's review of the promises asked why [the quota](../../docs/rules.md#quota) has this exception.

**How it shows.** An account holds uploads or last copies without a rule. One of these three then adds locks, and Used and Held together pass the limit.

**Why it stays.** Their locks must fit the limit like any others, or the rule is stuck. Only the held bytes are left out of that sum. None of the three asks for a copy more than there was, and counting held bytes would do more harm:

| Step | If held bytes stopped it |
|---|---|
| An undo | The rule would come back without its locks, and the copies that the undo was to save could be deleted |
| A drain | Anyone's upload could hold up an operator's drain, and the repair of a dead store's copies |
| A retirement | The heir gets the leaver's limits and held copies together, so the same bytes would stay with an account that nobody can use |

An account that is past its limit can add no upload, and no rule on other files, until it is within it.

**Test.** `tests/catalogue/test_what_is_paid.py`, `test_held_bytes_do_not_hold_up_a_drain`, and `tests/catalogue/test_payers_model.py`.
