# In a retirement, the heir's stuck rule takes the leaver's quota, and the leaver's rules are left behind

**Open.** No fix has been tried.

**Found by** an independent test of rules, by a model.

**Harm:** broken promise. Rules stay with an account that nobody can use, and its quota is spent twice.

**Promise:** X10, and `decisions/inheritance.py`: "whatever fitted the two apart fits them together".
X10 lets a rule stay that the heir cannot take, but these all fitted when the command began.

**Takes:** plain use, one cell or three. The heir has a rule that is stuck for quota, and the handover lasts a few seconds.
On three cells, 60 rules were enough.

**Expected:** the heir gets all 1,500 rules, and her own stays stuck.

**Got:** 299 are refused for quota. The leaver keeps his whole limit, and the heir has it too.
The two had 150,100 bytes of quota, and use 180,000.

**Cause:** `hand_over` in `catalogue/admin/handover.py` commits the larger limits first, and reserves nothing for the rules
that are to follow. `shortfalls.hopeful` sees the room within seconds, and the evaluator spends it.

**Repeated:** 2 of 2, and once on three cells. The control (no stuck rule) passed.

**Test.** `tests/known/rules/heirs-stuck-rule-takes-leavers-quota.py`, which is expected to fail.
