# One call with fewer groups kept a group's cut from ever reaching an account

**Found by** an independent test of the fixes to rules, by a model.

**How it showed.** A quota that was set by hand stayed after its group's entry was cut.

**Cause.** [Keeping such quotas](token-groups-undo-quota-set-by-hand.md) bred it: every entry was noted as seen, also those that the token did not list.

**Fix.** Only the listed ones are.

**Cost.** None.

**Test.** `tests/catalogue/test_enrolment.py`, `test_no_token_swallows_the_change_of_an_entry_that_it_does_not_list`.
