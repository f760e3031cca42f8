# A deleted account's subscription could not be stopped

**Found by** an independent test of rules, by a model.

**How it showed.** It went on making rules, and removing or changing it got "There is no account".

**Cause.** The routes looked the owner up among the accounts that can act.

**Fix.** Listing, changing and removing find a deleted owner too. Adding does not.

**Cost.** None.

**Test.** `tests/cli/test_slips.py`: `test_a_deleted_accounts_subscription_can_be_stopped_and_removed`.

**Tried or weighed.** Ending the subscription with the account: new data would silently lose its tape copy when a person leaves, and an heir would get it inactive.
