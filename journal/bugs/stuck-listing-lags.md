# A listing of stuck rules missed those that had not been announced

**Symptom.** A rule showed as `STUCK`, but `kestrel rule list --state stuck` lacked it until an evaluator had announced that. In 0.5 this held only for the listing of all accounts. The indexes for listings spread it to one account's.

**Found by** a model that read the change, and then asked the API with no evaluator running.

**Cause.** The listing chose its candidates by `stuck_since`, which only the announcement writes. A rule's state is worked out when it is asked for.

**Fix.** Stuck rules are sought among all that may not be OK, as replicating ones are. The way by `stuck_since` is gone.

**Cost.** With no other filter, the listing works out the state of every rule that is not OK. The status and the dashboard still count what was announced.

**Test.** `test_a_rule_is_listed_as_stuck_as_soon_as_it_shows_so` in `tests/api/test_true_answers.py`.
