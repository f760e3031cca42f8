# A user undoes a quota that an administrator set, by calling with a token that lists other groups

**Open.** No fix has been tried.

**Found by** an independent test of access, by a model.

**Harm:** broken promise. A rule that passes the quota is accepted.

**Promise:** LG5 (`docs/login.md`): "A quota that was set by hand lasts until the entry's changes." X3: only administrators change quotas. B5.

**Takes:** plain use. `oidc.groups` has two entries for own accounts, `/exp` with 1 GB and `/exp/big` with 5 GB. ana is in both.
An administrator runs `kestrel quota set ana '*' 1kB`. ana then makes any call with a token that lists only `/exp`.
At a WLCG issuer the user chooses which optional groups a token lists. No setting changes.

**Expected:** the limit stays at 1 kB, and a rule for 200 kB is refused.

**Got:** the limit is 1 GB after that call, and 5 GB after the next with both groups. The rule is accepted.
By the same code, a quota that was raised by hand is cut back, and someone who uses two such tokens changes the grid with each new one.

**Cause:** `catalogue/admin/enrolment.py`. `seats` takes an own account's quotas from the groups of this one token.
`enrol` takes any difference from the label `oidc.quotas` for a change of the entry, and writes over the limit without looking at whether it is still the one that it gave.

**Repeated:** 2 of 2. The control, where both tokens list the same groups, passes.

**Test.** `tests/known/access/token-groups-undo-quota-set-by-hand.py`, which is expected to fail.
