# A late or repeated retirement took from an account that had been let in again

**Found by** a model that read the code.

**How it showed.** A repeat suspended it again, and a try that had been held up gave its rules away.

**Cause.** Only the first step went through the call's check of its tries, and a repeat did that step again.

**Fix.** Every step goes through the call, and is refused if the leaver is active. A repeat skips the first.

**Cost.** A retirement stops when its client hangs up, and must then be repeated.

**Test.** `tests/catalogue/test_leaving_for_good.py`,
`test_a_retirement_that_was_held_up_takes_nothing_from_an_account_that_has_been_let_in_again`, and `tests/scenarios/test_late_tries.py`,
`test_a_repeat_of_a_retirement_does_not_shut_out_someone_who_has_been_let_in_again`. Both failed without the fix.
