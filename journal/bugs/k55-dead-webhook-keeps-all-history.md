# A dead webhook kept all history

**Known issue (stuck or slow).** A [webhook](../../docs/webhooks.md#limits) whose receiver is gone keeps the events of its kinds from being trimmed, which are all if it names none. Remove it.

**Partly fixed.**

**Found by** the writers of the webhooks, and shown by a model's independent test.

**How it showed.** With one event waiting for a receiver that was gone, no event of any kind was trimmed.

**Cause.** Trimming stopped at the earliest webhook's place.

**Fix.** The feed's beginning moves on regardless. Only batches with a kind that a webhook awaits stay behind it, until every webhook has passed them.

**Cost.** A dead webhook still keeps the events of its own kinds, which are all if it names none.

**Test.** `tests/catalogue/test_webhooks.py`: `test_a_webhook_that_is_behind_keeps_only_its_own_kinds_from_being_trimmed`.

**Tried or weighed.** Giving a webhook up after `history.keep` would bound that too, but breaks the promise that each event comes at least once. No design has both: a receiver that is gone cannot be told from one that returns tomorrow, and that one must get every event since. So all of them must be kept somewhere. Only an administrator knows which it is, and the status warns of a webhook that fails.

**Still open** for a webhook that names no kinds. `tests/known/test_one_catalogue.py`: `test_a_dead_webhook_that_names_no_kinds_does_not_keep_history_for_ever` is expected to fail.
