# One paused rule keeps all of a file's old copies, tape too, and nobody pays for them

**Known issue (broken promise).** One paused rule keeps all of a file's old copies, tape too, and nobody pays for them.

**Open.**

**Found by** an independent test of rules, by a model.

**Harm:** broken promise. A limit at a store or on tape can be passed for good, up to the account's quota elsewhere.

**Promise:** D1 (when rules end, spare copies go), Q1, Q6 and Q7 (an unwanted last copy is held, and counts).

**Takes:** plain use, one cell, any account. State a rule for another store, pause it before it copies, and remove the
other rules. A stranger's paused rule does the same to an owner's copies.

**Expected:** the spare copies go, or someone pays for them. A store's limit stops the next upload.

**Got:** with limits of 100 kB at A and on tape, the account kept 400 kB at each. It was charged 0 bytes at both.
In another trial, one paused rule for one copy kept four copies.

**Cause:** `spare` in `decisions/sparing.py` spares no copy while the file has locks and none is met. `unlocked` in
`decisions/payers.py` bills no copy once the file has any lock. Both expect the copy to be made soon. A pause has no end.
By the code, a `--source` that has no copy has the same effect.
- It is not K64, which is about locks at stops. These copies have no lock, and no link is cut.

**Repeated:** 2 of 2. The control (no paused rule) passed.

**Tried, and taken back.** A copy that lost its owner's lock while the owner's other rule was unmet got a `keep_until`, so that it stayed paid for like an upload.
The script then passed, but the model of payers failed. That field also means "an upload" to claims, drains and the reaper, and a stranger's paused rule was still free.
A fix needs a charge of its own, to the waiting rule's account, with its counters and their migration. It should cover the sources that [stuck rules keep](stuck-rule-loses-its-only-source.md) too.

**Weighed, and not built.** The paused rule could get a `leaving` lock on each copy that it keeps, as a moved rule has. That needs no new counter, and ends by itself with the rule's wait.
But such a lock must either pass a limit, as for a stranger with no quota at that store, or be refused, and the copy is free again. Passing on only the locks that the same account releases is safe, and is dodged by pausing afterwards.

**Built, and left out.** In `consequences.tidy`, whenever a released lock left none met, the same account's waiting rule took it over as a `leaving` lock, paused or not.
The old tape copy was then paid for, and went once the rule was met. The model of payers passed. Two trials failed:
- With the old rule removed before the waiting one is stated, there is no lock to pass on, and the copy is free as before.
- A rule for two copies, of which one could be made, kept the tape copy and its charge. Today that goes with the first new copy.

What is left to try is to count such copies as held while no lock is met. `payers.unlocked`, `counting.sql` and `check.sql` must agree on it, a migration must recount, and `held erase` must pass them by.

**Test.** `tests/known/rules/paused-rule-keeps-all-copies-for-free.py`, which is expected to fail.
