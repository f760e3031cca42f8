# `webhook add --from-start` passed for a repeat

**Found by** an independent test of the clients, by a model.

**How it showed.** After the same command without the option, it said "Added" and sent no past event.

**Cause.** The check for a repeat did not compare that option.

**Fix.** It is refused, with the command that removes the first.

**Cost.** None.

**Test.** `tests/catalogue/test_webhooks.py`: `test_asking_for_the_past_is_no_repeat_of_an_add_without_it`.

**Tried or weighed.** Rewinding the webhook: a sender that is under way would move its place forward again.
